# A mirror took a file that its site had lost for one that somebody had deleted
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** An office mirrors its old server while its link is down. Its disk spoils a new drawing and an edited one before they have left, so both versions are listed as missing. The old server still has them. Yet every later pass brings nothing over, and on the night of the move `--compare` exits 0, saying that one "was deleted in the tree" and the other "was saved in the tree". Nobody did either. `wait` exits 0 too. The control leaves out the damage.
**Cause.** crates/import/src/mirror/merge.rs, `merge_file`, mends only a version that is shown. It takes one that is missing for work done in Hawser.
**Fix.** A pass stores the source's bytes for each of the site's own lost saves, and lands that version. A comparison or dry run names such a file, and fails.
**Test.** `tests/defects/operator/mirror-takes-lost-file-for-deleted.sh`.
**Cost.** One scan of the incoming files for each pass.
