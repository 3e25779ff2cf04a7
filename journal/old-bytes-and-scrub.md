# Old bytes, and scrubbing

## Which old bytes stay

People want last week's version back, and a disk must neither grow for ever nor refuse a save for the sake of history.

- **A version's bytes stay while its row does.** The log already decides when a version is forgotten, by an entry that every site applies.
  A second clock in the content store could only disagree with it. The sweep reads the table of old versions side by side with the
  objects, so it is still one pass and has no seeks.
- **The oldest gives way first.** Before, a disk that got full dropped all history at once. That is still the last resort, since a waiting save
  can afford one sweep and not a search. But a little earlier a node now picks a *horizon* from a sample of what it holds, and drops what ended
  before it. Versions share chunks, so nobody knows what one would free. It guesses by size, takes a quarter at the least, and looks again.
- **By when it ended, not when it was made.** A drawing from 2019 that was overwritten this morning is the one that somebody will ask for.
- **A disk with room is swept too**, daily. That brought a hazard: nothing names the chunks of a file that is half transferred, and after a restart
  nothing pins them. A vessel could have lost weeks of transfer each day. Such a sweep therefore spares every pack that was written to within the retention,
  or within 30 days while a large file is incoming.
- **Only the round that gives up everything may refuse a save.** Otherwise a call could take the word of a round that had kept history.

Left out: a new node is not sent old versions. It would fetch again what it had given up for room, unless the horizon were stored and shared.

## Scrubbing

The first scrub read blobs and nothing else. It could not see a file that was missing altogether, as after the loss of a pack and the index.

- **A scrub is a value, and a step turns it into the next.** `hawser verify` sends it to each node in turn, so no node keeps state for the command,
  and Ctrl-C leaves nothing running. The weekly pass takes the same steps, one a second.
- **Metadata is checked by file, not by reading rows.** A read may be answered from the cache, and one that meets damage stops the node.
  fjall keeps a checksum of each whole table and has no call that checks it, so we do, through an accessor that it does not document. A test
  will notice if that changes.
- **Damaged metadata waits for a restart.** Refilling at a start exists and is well tested. Stopping by itself could take a site's majority away.
- **Damaged bytes that nobody can mend are traced to files afterwards**, by a second walk that reads only lists. Usually there are none, and it is skipped.

A test that lost a whole bucket found that some blobs were never asked for. The gateway looked for new damage only when the number of damaged blobs had
grown, and a scrub can find them while repairs take others away. It now watches a count that only rises.
