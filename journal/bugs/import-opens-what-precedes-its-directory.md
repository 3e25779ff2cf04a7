# Files that an archive listed before their private directory were left in an open one
Status: fixed

**How it showed.** An archive made with `find -depth` was imported where the tree had an open directory of that name. The import ended in an error,
but the files were there by then, and everybody could read them.

**Cause.** A directory that the archive has not described yet is taken to be the tree's. The later difference was only reported.

**Fix.** The import remembers what it puts into directories that were there already. If one of those turns out to be more open than the source's, each is closed
to all but its owner, and listed. Like `tar` itself, it cannot know any sooner, so they are open until then; also if the import is broken off before.

**Test.** `tests/defects/fleet/import-opens-what-precedes-its-directory.sh` failed before and passes now.

**Cost.** A path in memory for each such thing. Their modes must be set again by hand.
