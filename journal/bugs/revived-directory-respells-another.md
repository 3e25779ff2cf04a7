# A revived directory changes the spelling of the one that it merges with
Status: fixed

**How it showed.** Simulator seed 7900002858, `Posix`, in a fleet that ignores case. It also fails at 11c8d10. Nothing is lost.
**Cause.** A merged directory is spelt like its first member, and one that is shown again for a file in it keeps its old rank.
**Fix.** A save that is about to revive a directory first moves it to the spelling of the one that it will merge with, so every site keeps that spelling.
**Test.** `tests/defects/history/revived-directory-respells-another.sh` failed before, and passes now.
**Cost.** Such a directory has a `move-delete` record instead of `directory-kept`.
