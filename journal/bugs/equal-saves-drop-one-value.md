# Two sites save equal bytes into one file, and one value of an attribute is hidden
Status: fixed

**Found by** an independent test of the fix for [K145](two-sites-set-one-attribute.md). It is no regression.
**Promise.** P2, and conflicts.md: the earlier value stays as `NAME (conflict 1)`.
**How it showed.** Two sites save the same bytes into an existing file, and each sets `user.note`. One value shows, with no copy.
**Cause.** By reading, that of [merged folders](merged-folders-hide-one-value.md): each change goes to its own branch, and `merge_xattrs` shows one value. The known issue names only files that two sites *made*.
**Remedy.** The same as for that bug. Until then, say "made or saved" in the known issue.
**Test.** `equal-saves-drop-one-value.sh`.
**Fix.** [An attribute holds a set of values](../sets-of-values.md).
