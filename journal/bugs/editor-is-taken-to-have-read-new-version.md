# An editor was taken to have seen a version that it had only renamed, or that another program had patched
Status: fixed

**How it showed.** An independent review tried 34 ways for a stale editor to touch a file before saving over it. After four, the other site's version was only in the history: a rename away and back,
a read past the end, a read of the editor's own appended bytes, and another program's patch.
**Cause.** Any rename to a name, and any read, counted as seeing the version. And only after an append did the site remember that its version was still mostly another site's.
**Fix.** A rename counts only for a file that the process has read or this site has saved, and not for one that merely comes back. A read counts only within the version that was opened.
A patch is remembered as an append is (now `Record::adopted`). After `posix_fadvise(WILLNEED)` a file still counts as read: the kernel asks for it exactly as for a mapping.
**Test.** `tests/defects/saves/editor-is-taken-to-have-read-new-version.sh` failed before in all four ways, and passes.
**Cost.** A stale editor's save over a colleague's patch of another site's version leaves a copy.
