# Content in an S3 cluster

A site with 40 TB may not have it on one machine, but may well have a Ceph or Garage cluster.

| Option | Verdict |
|---|---|
| An object for each blob | Some 600 million objects, and a request in every save. Not built. |
| One set of packs for the whole site | One copy and not three. But the index and the sweep would have to be shared, and a save would be durable only while the cluster is up. Not built; it is what to do next if the room matters. |
| **Each node moves its closed packs to the bucket** | Chosen. Nothing on the way to an acknowledged save changes, so neither do the arguments for durability. |

- **An outage is a slow disk.** A read of the store blocks until the bucket answers. An error would have had to be told from "missing" by every caller,
  and one that got it wrong would give `EIO`, or tell other sites that a version is lost. The exception is the check that a save makes before it shares a
  chunk: that stores the chunk again. And with a bucket, no read is made on the runtime's own threads.
- **Only the right bucket's word counts as a loss.** A mistyped bucket would otherwise make every list look damaged, and the next sweep would drop what is under
  them. So a missing object is believed only if the node's marker object is there.
- **A pack is read back before its file goes.** That doubles the traffic on the site's own network, and needs no trust in which checksums a server checks.
- **Signatures go by the server's clock**, from its `Date` header. Hawser promises to work with clocks that are days out, and S3 allows minutes.
- **`rusty-s3` and `ureq`.** The store's calls block, so a blocking client fits. With `ring`, they need no cmake.
- **Tested against Debian's Ceph**, with one monitor and a store in memory. It was ready in 5 s on a very busy machine. Garage was not tried.

The promise checker found a node that never caught up. It asked its neighbour for a thousand small blobs, each of which was now a request to the bucket, gave up after
five seconds, and asked again. A neighbour now sends what it has loaded after one second.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

`HAWSER_BUCKET` does for `--bucket`. A certificate is checked against the machine's own authorities. A node that has content already moves it
there, and from then on will not start without `--bucket`. Its disk still holds the metadata, the index and the newest content.

| | |
|---|---|
| A save | Is durable on a majority of the nodes' disks, as ever. It moves on when 64 MiB have gathered, or after `--bucket-after` (10 minutes). While a large file is being written, and until it is closed, new content stays on the disk, in up to half of the free room. |
| The cluster is down, or refuses the key | The node logs an error, and `hawser verify` fails. Saves go on until its disk is full. Whatever needs bytes from the bucket waits: reading or editing an older file, sending it to another site, or finishing a file that had outgrown that room. |
| An object is lost or altered | It is damage like any other, and is repaired from a neighbour or another site |
| The bucket is lost | The node waits for it. To give it up, `hawser reset` the node. |
| A node's data is copied, moved or restored | It reads the bucket, deletes and replaces nothing there, and raises `bucket-not-owned`. On another machine or at another path, its new content stays on its disk too. So a backup can be tried out safely. If the live node moves files that such a copy needs, reading them there waits until the copy is restarted. Once no other copy will run again, run `hawser node take-bucket`. |
| The bucket has a node's content and names no owner, as after 7106f08 | Nothing tells the node from a copy, so it behaves as one on another machine until `hawser node take-bucket`. Leave that command out of a rehearsal. |
| A node is removed, reset or replaced | Delete what is under `SITE/NODE-ID/` yourself |

Each node keeps a copy of its own, so three nodes take three times the room, before the cluster's own redundancy. `df` on the mount shows the node's disk, not the bucket.
Reads fetch some 64 KiB at a time, and are slower than from a disk. Such a node cannot make a seed, and there is no command that brings its content back: add a node without
`--bucket` instead. Objects are not encrypted.
