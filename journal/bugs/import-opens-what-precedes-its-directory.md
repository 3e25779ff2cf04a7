# Files that an archive listed before their private directory were left in an open one
Status: fixed

**How it showed.** An archive made with `find -depth` was imported where the tree had an open directory of that name. The import ended in an error,
but the files were there by then, and everybody could read them.

**Cause.** A directory that the archive has not described yet is taken to be the tree's. The later difference was only reported.

**Fix.** If the tree's directory turns out to be more open than the source's, each file beneath it that is the archive's, by its path, bytes and rights, is closed
to all but its owner, and listed. Like `tar` itself, the import cannot know any sooner, so they are open until then. Their names stay visible.

**Test.** `tests/defects/fleet/import-opens-what-precedes-its-directory.sh` failed before and passes now.

**Cost.** Their modes must be set again by hand. That also befalls an earlier import's files, in a directory that has since been opened on purpose.

**Review.** The first fix remembered what one run had brought. An independent review broke a run off and ran it again, and the first run's files stayed open. The script now does that.
