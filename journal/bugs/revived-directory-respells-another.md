# A revived directory changes the spelling of the one that it merges with
Status: open

**How it showed.** Simulator seed 7900002858, `Posix`, in a fleet that ignores case. It also fails at 11c8d10. Nothing is lost.
**Cause.** A merged directory is spelt like its first member, and one that is shown again for a file in it keeps its old rank.
**Fix.** Not tried, for lack of time.
**Test.** `tests/defects/history/revived-directory-respells-another.sh` is expected to fail.
**Cost.** None.
