# "Has the bytes" needs proof

## The problem

Each caller had its own test of whether a node or a site has a version, and each test took something on trust. Recovery had two ways to guess whether
a bad record had rotted or was never finished, and kept what it saw only in memory, or not at all.

## Recovery does not guess

The packs cannot tell rot from a torn write. Only the rows can, since they name nothing that was not durable.

| Option | Why not |
|---|---|
| Note each bad record as damaged, in the rebuild | A torn record that nobody needs raises an alarm that nothing clears. The list of damage is bounded, at 65,536, and a crash forgets it. It leaves the other three bugs |
| Index at a clean stop, or write down how far each flush came | A kill, or an index from a backup, brings the guess back |
| Index every list, whole or not | A file that a power cut has torn would count as held |
| **Remnants** (taken) | |

A record that cannot be read, or a list that lacks a child, is a *remnant* (`content/src/remnants.rs`). It is kept in the index, and is not held. So the sweep that a node
makes before it counts as whole finds the file lacking, and fetches the missing chunks. Whoever reads a remnant, or names it to reclaiming, salvages it: it is then
stored and damaged, like any file that rots later. One that nobody names goes at the next reclaiming. `Start`, `orphans` and `was_found_broken` are gone.

A version whose top list has left no trace in the packs, and is not in the index, cannot be told from one that this node never had. If it is shown, it is
reported as lost. If it is old, a backup passes over it.

## The bugs that it ends

- `node-that-saw-its-damage-counts-as-whole`: a rebuilt index listed bad records as held.
- `bad-sector-hides-whole-of-last-save`, `mended-sectors-file-is-late`: a list with one bad chunk was dropped as unfinished.
- `backup-forgets-damaged-history-after-restart`: that was remembered until the next start.
