# Delete drops another sites attribute
Status: tried and failed

**Found by** a tester, at a7fbd9a3.
**How it showed.** The sites are connected. Bergen saves `hull_v2.dwg` and deletes `hull_v1.dwg`. Skarv goes on showing the first revision while the second is on its way, and somebody there gives it a `user.` attribute. Then the bytes arrive.
**Harm.** The value is gone at every site, with no record.
**Cause, by reading.** `SetAttrs` neither revives a deleted branch nor leaves a note (crates/rules/src/apply.rs:253).
**Tried.** An entry that set a value also logged `Keep`, which beats a delete in either order. The script then held. It is undone, and kept as `journal/unfinished/values-outlive-deletes.patch`, for three reasons:

- [A tag brought a deleted file back, readable](tag-brings-deleted-file-back-readable.md).
- A tag gave the old version the name against another site's `rm` and new file, and brought a lock file back.
- The checker's short seed 2 broke `NoNeedlessConflict`, in one of its first two runs on a quiet machine. Its rule in `survival.rs` is that a delete gives way only to an edit or a move, and one client had marked a file that another deleted.

**Test.** `tests/defects/between-sites/delete-drops-another-sites-attribute.sh`, which is expected to fail.
