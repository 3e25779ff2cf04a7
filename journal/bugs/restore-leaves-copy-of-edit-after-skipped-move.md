# `restore --at` left a conflict copy of an edit that had followed a move
Status: fixed

**How it showed.** A vessel's `mv draft hull` was skipped, and its edit followed the office's move of that file. Going back to before all that left a copy of `hull` with the later bytes.
**Cause.** Such an edit has *strayed*, and gets a copy where it was saved if a program replaces it unread. That guess is for slow editors. It took the restore's save for one, and made its copy after the restore had compared its result.
**Fix.** The calls of a plan make no such copy. A person has decided on it for the versions that it names, and they stay in the history.
**Test.** `restore-leaves-copy-of-edit-after-skipped-move`.
