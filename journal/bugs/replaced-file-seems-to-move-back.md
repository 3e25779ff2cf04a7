# A save by replacement made a new file, just after the drawing had been renamed and replaced
Status: fixed

**How it showed.** Simulator seed 2100005395, `SameFile`. Within 2 s a file was renamed, another was put in its place, that was renamed to the first one's old name, and a new file
took the name that it had left. The new file was not its next version, so another site's edit would have followed the wrong one. Nothing was lost.
**Cause.** The second rename was taken for undoing the first, since both were of one object. So the name that it left did not wait to be refilled.
**Fix.** Only the same inode can come back to a name.
**Test.** The kept history `a-name-waits-after-its-file-was-replaced-and-moved-to-an-earlier-one.ron` in `crates/sim` failed before, and passes now.
**Cost.** None.
