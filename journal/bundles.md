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
