# Simulated locked file loses commit on full primary
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A site moves a committed file onto another's name and back. The primary deletes it meanwhile, and its disk fills. A program at the first site has the file locked. The control leaves out `DiskFull(0)`.
**Harm.** A file that was `committed` is `tentative` again, with no takeover or restore. P15. It breaks `CommitIsFinal`. No save is lost, and it has not been tried on a real fleet.
**Cause, by reading.** See journal/bugs/simulated-commit-is-taken-back-on-full-primary.md.
**Test.** `tests/defects/record/simulated-locked-file-loses-commit-on-full-primary.sh`, which is expected to fail.
