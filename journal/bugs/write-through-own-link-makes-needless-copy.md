# Writing through a link that the program has made leaves a needless copy
Status: tried and failed

**How it showed.** Found by a tester of the fixes. Nothing was concurrent, and nothing is lost.
**Cause.** The link's version, noted under its path, is taken for the version of the file that the program has read.
**Fix.** An open overlooked a basis whose object is shown as a link. That lost a version where another site had replaced the file by a link (`stale-editor-behind-changed-link-leaves-no-copy.sh`), and was undone.
**Test.** `tests/defects/saves/write-through-own-link-makes-needless-copy.sh`, which is expected to fail.
**Cost.** None.
