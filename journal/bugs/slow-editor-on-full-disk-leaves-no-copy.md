# A slow stale editor leaves no copy of a version that a nearly full disk gives up during its pause
Status: open

**How it showed.** By reading, and then on a fleet with the default retention. An editor deleted a version that it had not seen, and its site's disk was filled to within 8 MiB of the reserve
before it made the file anew. The save succeeded, and the version was in no file. [A short retention](slow-editor-of-reclaimed-version-leaves-no-copy.md) does the same.
**Cause.** Until the name is filled again, the first step is a plain delete, and a disk that is nearly full gives up all deleted files. There is no backup to make the copy from.
**Fix.** None has been tried. Either such bytes are kept although room is short, or the copy is made without them and fetched from a site that still has them.
**Test.** `tests/defects/audited/slow-editor-on-full-disk-leaves-no-copy.sh`, which is expected to fail. Its control does not fill the disk.
**Cost.** None.
