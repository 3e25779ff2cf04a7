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

## One function, three answers

`Store::prove` answers *proven*, *lacks* or *unknown*, for the evidence that its caller asks for. It replaces `find_damage_in`, `find_all_damage_in`, `holds_sound`,
and the tests that retirements, restores, seeds and imports had of their own.

- **Another site's work** is read by each node that counts toward its majority, from the bucket too. Proving it only at the primary would be cheaper, but any site may become that.
  So an edit of a large file now costs a reading of all of it. Versions that need the bucket are secured apart, and a batch that fails is halved until only those at fault wait.
- **A save that is made here** is not held up for a bucket, or refused for old damage in the parts that it leaves alone. It gives up no other copy.
- **An import** would have to read the whole tree at each pass. It lists the bucket once instead, which finds lost and short objects, but not rot within one.
- **Retiring an absent site** assumed that authors have what they saved, unless they said otherwise. Now every version that the primary cannot prove must be proven by a site within reach.
  The price is a refusal for versions that were saved and given up after that site left. Acknowledgements cannot rule those out, since they lag behind what a site has.

### Who else asks

- **A removal** counts a neighbour's copy only if that is proven, and is refused if a node that is up cannot say (`site/src/bytes/last_copies.rs`).
- **`wait`** takes other sites' proofs for what they hold, and this site's for what needs repair. For a version that has landed it goes by the rows, since landing took a proof. It does not read the tree again: that is `verify`.
- **A backup** reads and checks every blob that it stores, which is more than any proof. A read that fails records the damage.

## Ready means that the disk and the mount answer

A real save would put a file into the tree. So `/ready` syncs a change to a directory's time, and has the gate call `statfs` on the mount (`node/src/vitals.rs`).
`status` is asked too often to wait for a sync. It goes by two cheap probes that run all the time, and by the age of the flush that is under way.

## The bugs that it ends

- `node-that-saw-its-damage-counts-as-whole`: a rebuilt index listed bad records as held.
- `bad-sector-hides-whole-of-last-save`, `mended-sectors-file-is-late`: a list with one bad chunk was dropped as unfinished.
- `backup-forgets-damaged-history-after-restart`: that was remembered until the next start.
- `primary-commits-save-that-its-bucket-has-lost`, `import-passes-over-what-bucket-has-lost`: whatever was in a bucket counted as sound.
- `retiring-drops-version-of-absent-author`, and K17 (`retiring-drops-history-that-full-disk-gave-up`): a site that was away, or had thinned its history, counted as having it.
- `hung-disk-passes-for-healthy`, `paused-gate-passes-for-ready`: readiness asked only the site log.
- A vessel that went on giving `EIO` for bytes that it had lost. That report had no story, and the plain one holds (`vessel-that-loses-shown-bytes-gets-them-again`). One cause was found by reading: a vessel closes spare links after 30 s,
  and opened them for repairs only once an hour, whichever blob was lost. Each blob now has its own hour.
