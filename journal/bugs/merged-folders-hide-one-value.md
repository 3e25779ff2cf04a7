# Folders that show as one hide one value of an attribute that both have
Status: fixed

**Found by** trying variants of the fix for [K145](two-sites-set-one-attribute.md). It is no regression, and the manual says so.
**How it showed.** Two sites make `bid`, and each sets `user.note`. Only the value that sorts last can be read.
**Cause.** `merge_xattrs` keeps one value for each name.
**Test.** `tests/defects/admitted/merged-folders-hide-one-value.sh`.
**Fix.** [An attribute holds a set of values](../sets-of-values.md).
