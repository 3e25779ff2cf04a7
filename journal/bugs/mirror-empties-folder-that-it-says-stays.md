# A mirror emptied a folder that it said would stay
Status: fixed

**Found by** a tester, working from the manual.
**How it showed.** A team had moved its folder, and the old copy was deleted at the source. The dry run and the pass said that it "stays". The pass deleted every file in it that nobody had saved since.
**Cause.** A thing counted as unmoved if its own name and parent were. And a dry run never listed what goes from within a deleted directory, even if that directory stays.
**Fix.** A directory that has been moved or renamed in the tree stays whole if the source removes or empties it. A dry run lists what goes from a directory that stays.
**Test.** `mirror-empties-folder-that-it-says-stays.sh` and `mirror-names-what-goes-from-folder-that-stays.sh` in `tests/defects/administrator`.
**Cost.** None. A first form held back every delete beneath such a folder, [which was too much](mirror-takes-back-commits-in-renamed-folder.md).
