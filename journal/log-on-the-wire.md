# The log on the wire

## The problem

An operation leaves about 800 bytes of content, and we may spend a quarter more in all. Its 32-byte hash cannot shrink.
The target for the rest of its entry is another 32. As stored, a save's entry is about 60 bytes besides the hash: four
8-byte origins, two times, and counters.

## Options

1. **Compress the stored form as one stream.** The baseline does this. We did not measure it apart from content.
2. **Columns, coded against what the link has carried.** Chosen. Counters and times become steps from the last. An origin
   becomes its position in a list that both ends build. The version that an operation names is left out if it is the last
   that the link carried for that object. Like fields go together, so that zstd models each kind by itself, and the hashes
   do not spoil the statistics of the rest.

| `hawser-bench replay --pattern` | Bytes an operation, hashes aside |
|---|---|
| mixed: mostly saves, 10% creates, 5% moves, 4% deletes | 10.6 to 11.8 |
| saves of different files | 8.0 |
| saves of one file | 5.4 |
| moves of directories | 15.1 |

These include signatures and commit notices, and not the transport's headers. The benchmark's saves are microseconds apart;
real ones are seconds apart, which we reckon adds two or three bytes for the time. A lone entry on a quiet link costs far
more, since it has a 64-byte signature to itself.

## Signatures

One for each batch, on the head of a hash chain. A relay can cut a batch only where it was given a signature, which is why
it passes tentative entries on in the order and the runs in which they arrived, and not in timestamp order. A committed
entry needs only the primary's.

So what a site takes under one signature, it must be able to pass on in one message. Review found two ways to break that, each of
which stopped two sites from trading for as long as the primary was away. Relays that ran past a full batch to reach a signature made
the piece longer at each hop. And 256 short notices could commit entries of any size: 6 MB in the test, against a limit of 4.
Now a notice weighs what its entry does, and a relay stops at the last signature that fits (`sim/tests/all/bounds.rs`).

## Who sends to whom

If every link pushed, a vessel would get each entry nineteen times. So the receiver pulls. Sites that reach the primary
follow it and say nothing to each other. Otherwise they announce what they have, and nobody pulls the same news from two
peers at once. The price is that a save between two offices takes two hops, and that the primary sends the log to every
site by itself.
