# A `stat` counted as reading a symbolic link
Status: fixed

**How it showed.** Found by a tester of the fixes. A stale editor replaced another site's link with no copy.
**Cause.** The first fix of [reading-a-link-is-not-seeing-it](reading-a-link-is-not-seeing-it.md) took the kernel's following of a link for a read.
**Fix.** Only a real `readlink` counts, and only by a program that has made a link under that name (`note_reading_of_link` in `fs/src/attributes.rs`).
**Test.** `tests/defects/saves/stat-counts-as-reading-a-link.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: A program's own link that another site had repointed was kept as a copy after a stat or no look, and not after a readlink, which is right. Not run as the service.
