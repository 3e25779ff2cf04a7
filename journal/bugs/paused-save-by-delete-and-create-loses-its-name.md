# A save by delete and create that outlasts a pause of its node ends as a conflict copy
Status: open

**How it showed.** In the audit's seed 722. A node was paused for 14 s after a program had made its file anew. The save then returned, and another node read the version before. Nothing is lost.
**Cause.** By the story: the site gives the node up, and [brings the deleted version back](crash-after-delete-and-create-leaves-no-file.md). The new file's first save then finds its name taken.
So it probably came with that fix, whose bug was worse: it left no file.
**Fix.** None has been tried. The save could replace the version that its own program had deleted, if that is still unchanged.
**Test.** `tests/defects/audited/paused-save-by-delete-and-create-loses-its-name.sh`, which is expected to fail.
**Cost.** None.
