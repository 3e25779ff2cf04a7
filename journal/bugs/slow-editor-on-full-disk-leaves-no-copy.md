# A slow stale editor left no copy of a version that a nearly full disk gave up during its pause
Status: fixed

**How it showed.** By reading, and then on a fleet with the default retention. An editor deleted a version that it had not seen, and its site's disk was filled to within 8 MiB of the reserve
before it made the file anew. The save succeeded, and the version was in no file. [A short retention](slow-editor-of-reclaimed-version-leaves-no-copy.md) does the same.
**Cause.** Until the name was filled again, the first step was a plain delete, and a disk that is nearly full gives up all deleted files.
**Fix.** That of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md): the bytes are held, and no sweep takes them.
**Test.** `tests/defects/audited/slow-editor-on-full-disk-leaves-no-copy.sh` failed before, and passes. It now waits its full minute for the bytes to go.
**Cost.** See there.
**Review.** Run once with a version of 6 MB, a power cut while the disk was full, and another straight after the save. Both sites had the copy.
