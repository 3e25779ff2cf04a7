# Bundles

## The problem

A link of 2 Mbit/s carries 21.6 GB a day, and a survey can make that in an hour. A [seed](seeding.md) only starts a site, from a stopped node, and on one disk.

## What a bundle is

It is a recording of what the link would have sent: signed batches, and blobs under their hashes. The other way was a signed manifest, as a seed has.
But a manifest comes last, so nothing could be used before the last disk, and the exporter would have to be trusted for other sites' work. This way there is no
new trust and no new rule: applying twice is a repeated message, which the simulator has always tried. The checksums in a part are only there
to tell damage from forgery, and to let `verify` work without a fleet.

## What the other site lacks

Entries travel first, so a vessel with a live link holds the whole log and owes only bytes. Its version vector then says nothing.

| Way | Why not |
|---|---|
| Its list of wants | Millions of rows, over the link that is the problem |
| Its CSN alone | Leaves out exactly the backlog. It is the fallback for a site that cannot be asked. |
| **Its first 4,096 wants, and for each origin the oldest of the rest** | Chosen: at most about 300 KB. Past 4,096 it overstates, which costs only disk. |

The exporter then walks every object, since no index leads from an entry to the version that is shown. At 30 million files that is the same walk that reclaiming makes.

## What the tests found

- I expected the link to stop by itself once a file had landed. It did, unless the file had been saved again while the disk travelled: the fetcher finishes a
  version that it has begun, so that busy files advance. Landing an earlier version now tells it.
- Reading the exchange showed the same for entries. A site that is being fed never reports its progress, since the sender knows it. It now does when it is sent what it had.

## Limits

The first chunks of a file that spans two disks are pinned between two runs of `apply`, but only in memory.
Equal files are written once each. Nothing has been timed on real removable disks.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

A vessel can owe more than its link will ever carry. A *bundle* holds what one site lacks, and both ends go on serving.

Any site can export for any other, so a vessel's survey goes ashore the same way. The link then carries only the rest.

- `--for` asks that site what it lacks, over the link. A file that it has an earlier version of goes as the chunks that differ. If it does not
  answer in 30 s, the bundle holds all that came after its last daily acknowledgement, or after `--since CSN`. Take that from `hawser status` there:
  the number that it gives for `--since` if files are incoming, and otherwise its last commit (`complete_csn` in JSON, either way). It also holds what is not known to have reached the primary. Without `--for`, it holds everything.
- The bundle has what was saved before the command began. It names the files that are still open for writing, whose latest changes it may lack.
- A file that no node of the site can read is named and left out, and the export exits with 1.
- If the log no longer goes back far enough, the bundle holds only bytes, and says so. The link must then bring the names first.
- When a disk is full, or the export is interrupted, run the command again with the same disk or the next. It carries on, and takes in what has changed meanwhile.
  `--restart` begins anew, and `--limit MB` leaves room on a disk. Any file system will do: no part is over 260 MB.
- Apply the disks together, or one at a time in the order in which they were written. An interrupted `apply` carries on at the part where it stopped.
  Use one node, which keeps the start of a file until the next disk, unless it is restarted. A file that is not whole at its end is listed.
  A disk that came too early is used when its turn comes, if the node has had room to keep a copy. Otherwise it is asked for again, and the command exits with 1.
- Each part is read back as it is written. `hawser bundle verify DIR` reads it through again, on any machine.
- What is on a bundle is checked like what a peer sends. One that is cut short, altered, out of order, old or another fleet's does no harm: `apply`
  uses what is sound, lists the rest, and exits with 1. Entries from a site that has been retired, or written with keys that have been revoked, are refused.
- Like a seed, a bundle holds no keys, and **holds files unencrypted**. A file of over 250 GB is left to the link.
