# A withheld version became readable as a backup, or by settling a conflict
Status: fixed

**How it showed.** Alice cleaned files in her closed folder and moved them out. At a vessel that lacked the new bytes Bob renamed one to `.bak`, exchanged one with a new
file, and kept a third with `hawser resolve`. He could then read all three, at every site.
**Cause.** Only the superseded version remembers the barrier. A backup, or a repeated save, is another version with the same mode.
**Fix.** Old bytes that go on as another version get their attributes from `View::attrs_for_reuse`, which closes them to all but the owner if a barrier has fallen.
`resolve` does not save a withheld version again. `site rescue` closes one too, which no test plays.
**Test.** `tests/defects/access/withheld-version-escapes.sh` failed before and passes now. Also `privacy::a_backup_of_a_withheld_version_is_for_its_owner_alone` in the
simulator.
**Cost.** Such a backup has a narrower mode than the file had.

**Review.** An independent review had another user truncate and lengthen a withheld file by its name, link it, open it with `O_RDONLY|O_TRUNC`, touch it,
rename it, move it over a file of his own and list its history. He read nothing, at either site.
