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
