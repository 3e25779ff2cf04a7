# A mirror emptied a folder that it said would stay
Status: fixed

**Found by** a tester, working from the manual.
**How it showed.** A team had moved its folder, and the old copy was deleted at the source. The dry run and the pass said that it "stays". The pass deleted every file in it that nobody had saved since.
**Cause.** A thing counted as unmoved if its own name and parent were. And a dry run never listed what goes from within a deleted directory, even if that directory stays.
**Fix.** Nothing is removed beneath a directory that has been moved or renamed in the tree. A dry run lists what goes from a directory that stays.
**Test.** `mirror-empties-folder-that-it-says-stays.sh` and `mirror-names-what-goes-from-folder-that-stays.sh` in `tests/defects/administrator`.
**Cost.** A delete at the source no longer follows into a folder that was moved in the tree. The pass says so once.
