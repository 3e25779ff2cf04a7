# Delete drops another sites stream
Status: tried and failed

**Found by** a tester, at a7fbd9a3.
**How it showed.** Skarv is at sea. A Windows program there saves notes in a stream of each of three drawings, and closes them. At Bergen, which has not heard of that, somebody deletes the first drawing, renames the second to `deck.old`, and moves another drawing over the third.
**Harm.** All three saves are gone at every site, with no copy and no record. `hawser conflicts` lists nothing.
**Cause, by reading.** A stream is logged as `SetAttrs`, which neither revives a deleted branch nor leaves a note (crates/rules/src/apply.rs:253), and a delete looks only at the version (crates/rules/src/deletes.rs:29). A rename to a backup's name is such a delete, with a new file.
**Tried.** [Logging `Keep` with each value](delete-drops-another-sites-attribute.md) mended it, and is undone.
**Test.** `tests/defects/between-sites/delete-drops-another-sites-stream.sh`, which is expected to fail.
