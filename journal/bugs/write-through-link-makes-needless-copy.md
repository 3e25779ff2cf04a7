# Writing through a symbolic link made a needless copy
Status: fixed

**How it showed.** Found by a tester of the fixes. `echo new >link` left the other site's version as a copy, with nothing concurrent.
**Cause.** The first fix of [reading-a-link-is-not-seeing-it](reading-a-link-is-not-seeing-it.md) noted the link's version for the path, which also stands for the file that it leads to.
**Fix.** Only a real `readlink` counts, and only by a program that has made a link under that name (`note_reading_of_link` in `fs/src/attributes.rs`).
**Test.** `tests/defects/saves/write-through-link-makes-needless-copy.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Still shows, as on the older builds, if the writing program has made the link itself (write-through-own-link-makes-needless-copy).
