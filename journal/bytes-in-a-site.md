# Bytes inside a site

File bytes stay out of the site log, so something else must put them on a majority before the entry that names them.
(A [small file](small-saves.md) now goes in the log after all, when the site is calm.)

**One mechanism: pull.** A node that should hold a file asks its neighbours for the blobs that it lacks, top down. A save, a node
that was away, a new node, a repair and the landing of another site's work all use it. A save sends up to 1 MiB of its new blobs
with the request, so a small one is a single round. Pushing everything would have needed a queue for each neighbour, and a second
mechanism for when the queue was dropped.

**Nobody waits for the slowest.** A save asks every node and returns with the first majority. It fails with `ENOSPC` only when the
nodes that refused leave no majority possible; a node that is silent makes it wait.

**Two connections.** Serving "hold this" may need "give me that" in the other direction. On one connection, two nodes with full
queues of the first would wait for each other.

**A read does not wait for a fill.** A list is stored only after all that is under it, so fetching on demand would have meant
fetching 3 GB for one page. The node reads that range from a neighbour, and fetches the file in the background. Damage is mended
blob by blob, so a file is readable even when no node has a whole good copy.

**Filling.** A node checks whatever it sees change, a second later. After a start or a gap it sweeps the whole tree, resting as long
as it works. A new node sweeps before it votes: otherwise, growing from one node to three would make a majority without any bytes.
The first version of that check asked a list of nodes that lagged the log, found itself alone, and voted at once. A test caught it.
The promise checker then found the opposite: a replacement that did not vote for 65 s. The tree can name bytes that the site never
had, and the dead node that was being replaced could not say that it lacked them too. Now it is enough that a majority says so.

**Across a change of gateway.** The gateway copies blobs to its neighbours as they arrive, without waiting. With the gateway killed
half-way through a file of 25.2 MB, 38.9 MB crossed the link before this was connected. The test now holds it under 115% of the file.
