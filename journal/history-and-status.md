# History and status, without a cost to each file

Metadata had about 20 bytes a file to spare, and nothing could be added to the path of a save or of a catch-up. The timings below are from
one run of a development build on a shared machine with a load of 220 to 290 on 32 cores. No benchmark was run with and without these indexes.

## Finding the past

The rules already keep each superseded version and each deleted object, with who and when. What was missing was a way from a name to a
deleted object. Reading the log would be a scan, and the log is truncated. So there is one index, from (directory, name) to the object: a key
with no value for each *deleted* thing, written without a read. A living file costs nothing.

A restore makes new objects instead of reviving the old ones. Reviving would keep a file's history through later renames, but it needs an
operation, and a rule for meeting a tombstone that is being forgotten. New objects need neither, and two sites' restores merge by the
rule for equal files. History therefore goes by path. Restoring 10,021 items took 4.8 s; the `rm -r` before it had taken 14 s.

Nothing records which deletes were one `rm -r`. Restoring all that a directory ever held would bring back years of lock files, so it goes
back from the directory's removal to the last pause of a minute. That errs towards restoring too much.

Versions do not keep their permissions, which would cost every save. Instead the past is for those who may change the file, not all who may read it.

## What is beneath a directory

Counts in each directory would make every save write to all its ancestors, and every move of a directory a transfer between two chains of them.
Walking the subtree takes time by its size, and misses new files, which have no name until they land. So status reads the site's lists of what is
unfinished and climbs from each. That is independent of the tree, and linear in the backlog: it read 73,000 objects in its limit of one second, and
past that it says "at least". My first version took 0.5 s with *no* backlog, just after 100,000 files had committed, because it stepped over the
store's deleted rows. It now skips a list that the totals say is empty.

## Backlogs

Bytes by author are a counter that each command writes once, since scripts poll `status` throughout a catch-up. The estimate comes from how fast the
backlog shrinks, counting the parts of files that have arrived. The link's rate would mislead wherever deltas or compression do.

The primary cannot work out what a vessel lacks, so the vessel says: one short message every five seconds, and only above a megabyte. An idle link carries none.

## Waiting for other people's drafts

A delete is a draft for two seconds, so `restore` and `history` wait until it is in the log. They used to wait for every draft of the site. Under the promise checker's load
there always was one, and renames can prolong it: `restore` took 2.7 s at the median and up to 14. They now wait only for the file itself and for what has just left its directory,
which made that 0.14 s. Restoring a directory still waits for all, and so does a path on which a directory has just been removed: a review found that `rm -r a; hawser restore a/f`
would otherwise look in an earlier `a`.
