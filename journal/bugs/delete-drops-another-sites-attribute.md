# Delete drops another sites attribute
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** The sites are connected. Bergen saves `hull_v2.dwg` and deletes `hull_v1.dwg`. Skarv goes on showing the first revision while the second is on its way, and somebody there gives it a `user.` attribute. Then the bytes arrive.
**Harm.** The value is gone at every site, with no record.
**Cause, by reading.** `SetAttrs` neither revives a deleted branch nor leaves a note (crates/rules/src/apply.rs:253).
**Fix.** As for [any stream](delete-drops-another-sites-stream.md): setting a value logs `Keep`.
**Test.** `tests/defects/between-sites/delete-drops-another-sites-attribute.sh`.
**Cost.** The same.
