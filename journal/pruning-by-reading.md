# Pruning by reading

## The problem

Pruning had its own walker, which read only what it guessed to be lists. So it was quick, deleted a pack that was needed, and kept a rotten backup in place of a sound one.

| Option | Why not |
|---|---|
| Mend the guess, and read every part that may be a list | It leaves two walkers that must agree, and still reads no chunk |
| Keep a list of needed packs in each manifest | A new format, and it says nothing of rot |
| **Verify all that stays, and keep the packs that were read** (taken) | It costs one reading of all that stays |

The packs are noted in `Vault::read`, through which every record passes. So whatever a later format adds is kept as soon as `verify` reads it.
Pages that backups share are read once, with all that they lead to. The set of checked blobs is bounded, and without the pages thirty backups of a large site would be read thirty times.

## The note

Inventories only grow, so `create` must know which packs are gone on purpose. To ignore a damaged note was the first plan. That fails each `create` until a repair, and so does a crash on a full disk,
where the note comes last. Now a pack that is missing without a note sends `create` to the reader, which alone knows whether it is missed.

## The check

`crates/backup/tests/pruning.rs` plays 24 steps for each seed: backups, prunings, flipped bits and interruptions, with files at the limits of chunks and lists. The old code fails at seed 1.
The new passed 1,000 seeds, in 200 s on a loaded machine. Each run of the tests plays 24. It has no encryption, no bucket, and no pack over 32 MiB.
