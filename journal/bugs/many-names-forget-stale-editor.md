# An editor that had read many other files overwrote a version that it had not seen
Status: fixed

**How it showed.** A program loaded a drawing and then 17,000 parts. Its save replaced a vessel's version with no copy.
**Cause.** The node remembered 8,192 to 16,384 names for each process.
**Fix.** It remembers at least 262,144. That moves the limit far beyond an assembly, but does not remove it: the table must be bounded, and taking a forgotten name for a stale one
would give a large `rsync` a conflict copy for each file that it replaces.
**Test.** `tests/defects/admitted/many-names-forget-stale-editor.sh`, which failed before and passes now.
**Cost.** Up to some 50 MB of memory while one process reads a large tree. The bound for all processes together is unchanged.
