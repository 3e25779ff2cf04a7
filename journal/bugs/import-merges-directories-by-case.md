# The files of a private `Plans` went into an open `plans`
Status: fixed

**How it showed.** In a fleet that ignores case, the second spelling was refused and its files were put in the first.

**Cause.** The way to a file followed either spelling, whatever its rights.

**Fix.** The check of owner and mode on the way had already mended this story. It now covers access lists, and a directory that the archive
has not described must be spelt as in the tree. See [import-lets-user-take-over-directory](import-lets-user-take-over-directory.md).

**Test.** `tests/defects/fleet/import-merges-directories-by-case.sh` held before this change, and still does.

**Cost.** None known.
**Review.** Run with names that differ by case, by normalisation and by `ß`, in six orders each, with and without the private directory's own entry, and from a directory. Another user read nothing.
