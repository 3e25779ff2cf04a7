# Saving files that stay open

## The problem

Writes were staged until `close` or `fsync`. A logger does neither. After 45 s, a `syncfs` and a clean stop, all 890 of its lines were gone, and until then
`hawser status` had called the file saved. We had chosen that, so that half a file could never replace a whole one.

## Durable is not the same as visible

A close already made a save that other sites do not see, because it may not be the last. So after 20 s the node makes such a save by itself. What differs
from file to file is what may happen next, and the writes themselves say so (`fs/src/progress.rs`):

- **Appends** take nothing away, so the hold is ended each time. The usual deltas make that cheap: three logs, one of them 50 MB long, cost 4.6 kB on the wire for 43 s and about 1,100 lines.
- **A file that grows by offsets** is nearly always a copy or an export. It waits ten minutes, and then carries a hidden attribute until it is closed. An attribute
  replicates and survives a crash with no new operation.
- **A rewrite** is marked in its hold. If the node dies, the name gets the hold's public content back, and the rest becomes a copy. The inode number goes with the
  copy. Had it stayed with the name, a program on a node that was only cut off would have added its next writes to the old bytes.

This is kept for each handle, not for the file. Otherwise one `logrotate` with `copytruncate` would make a log a rewrite for the rest of its life.

## Closes that are not the last

`script > file` saves the empty file at once, when the shell closes its duplicate, and again as each child exits. A crash used to give the name to whatever that had
reached. Calling every close unfinished until its release would instead have turned `echo new > f` and a crash into a copy, though that save had returned. So a close counts
as whole unless the file is still open a second later, and from then on none does. At first the second was counted from the latest close, and a
loop that ran `echo` five times a second still took the name at a crash. What remains is a crash between the last close of such a script and its release.

## Stopping

Saving at SIGTERM is easy on one node. On three that are stopped in turn, the last has no majority by then. We could have written its stages to its own disk and replayed
them at the next start, hours later and over whatever had been saved since. Instead a node that stops tells the others. If that ends the majority they save at once, and their
writes wait, as other calls do, until it is back.

I first had the node call `syncfs` on its own mount to collect the pages of mappings. The test lost its changed page, presumably since this kernel does not wait for a FUSE file system there.
Telling the kernel to drop the file's pages does wait for them.

## Status

Only a file's own node knows of staged writes. Noting the first write of each file in the site log would cost every save a round. So `hawser status` asks the other nodes.

## The stale editor

Opening a file for reading counted as having seen it, except for Samba. HDF5 opens a file for update to see whether it is in use, closes it, and then truncates it. Now only a
read counts, for every program. The kernel's pages are dropped at such an open, so that the read reaches us. If another process refills them first, the read goes unnoticed, and
the cost is a needless copy. A handle with `O_APPEND` had no basis at all; now it keeps one for its first change that is no append.

## Open

- Our kernel does not pass `syncfs` on, so that request has never reached a node. What it would do is what a stop does.
- A node that has lost its majority to a crash, and is then stopped, loses the writes of up to 20 s before that.
- The simulator has no unfinished rewrites. They are tested on real fleets and in `crates/fs`.
