# Folders that show as one hide one value of an attribute that both have
Status: open

**Found by** trying variants of the fix for [K145](two-sites-set-one-attribute.md). It is no regression, and the manual says so.
**How it showed.** Two sites make `bid`, and each sets `user.note`. Only the value that sorts last can be read.
**Cause.** `merge_xattrs` keeps one value for each name.
**Fix.** None has been tried. A copy would exist only in what is shown, so setting and removing it would need rules of their own.
**Test.** `tests/defects/admitted/merged-folders-hide-one-value.sh`, which is expected to fail.
