# Seeding a site

40 TB needs 185 days at 20 Mbit/s, so a site must be able to start from a disk.

## Options

| | |
|---|---|
| Copy a data directory, and give it a new identity | Carries the fleet's authority aboard. Carries the primary's drafts, which two sites would then seal. Nothing would notice a copy that was cut short. |
| A bundle: the signed log and the bytes, taken in as if from a peer | No new trust, and it would also serve a site that is running. But each site executes 30 million creates again: over ten minutes at the speed of our import. |
| **The stores themselves, cleaned and signed** | Chosen. At 30 million files the node was stopped for 2 to 3.5 s, the seed was ready 83 to 215 s later, and joining took 4 to 15 s, all on one disk. |

Only the last was built. [Bundles](bundles.md) came later, for a vessel that has been away for too long, and share nothing with this.

## What makes it safe

- **Only the primary makes one**, from a stopped node. It alone can sign the commit order, and a new site knows its key from the token's
  fleet. The primary stores no signatures, so the seed gets one wherever a batch would have ended. Without them a seeded site could not relay its log.
- **Drafts, locks, leases and the site log stay behind.** The first era draws a new origin, as after any election.
- **The new site log begins after the state.** If it began at nothing, a second node would replay it and get an empty tree.
- **One node of three may lack bytes that its site has.** So `seed` looks for the bytes of every file, which is most of its time.
- **The manifest is written last**, and `join` hashes its own copy against it.
- **Tables and packs are hard links.** Neither store writes to one again after a restart. The test uses a seed a second time, after its
  source and its first site have both gone on working.

It does not find rot that was in the source's packs already. That shows when the blob is read or scrubbed, as at any node.

A review found that one index depended on whose site the rows were, so a site rebuilt from a seed never gave up the saves that it had
lost, and `hawser wait` hung. Any new table that names "this site" has to be made again in `change_origin`.
