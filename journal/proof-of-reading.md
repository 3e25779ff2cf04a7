# What proves a reading

## The problem

Four ways were found in which a process came to count as having read another site's version without being handed its bytes: a save that changed nothing, a read of staged bytes, an open of an emptied file,
and an NFS client's cache. Its next save then left neither a copy nor a record.

## The rule

Only the version's own bytes count, and an NFS server never has proof.

| Option | Outcome |
|---|---|
| Replace the handle's basis, `Perusal`, `Parts` and `saving_unread` by one ledger of unread ranges for each process and version | Not built. Those also decide between a copy and a record, which many stories pin down, and the ledger decides only whether there is proof |
| **Mend what feeds them** (taken) | `Perusal` is such a ledger for one handle. It now hears only of `Piece::Base` ranges, against the saved version's size. A save that changes nothing hands on what it was given |

## The check

`tests/defects/workstations/random-editors-lose-no-unread-block.sh` plays random opens, reads, writes, truncations, flushes and renames on 160 drawings, each block of which has a token.
Before the change it lost blocks of three drawings at its first seed. Afterwards seeds 1 to 7 lose none, and no whole reload leaves a copy or a record.
It goes only through the mount, with one process. Samba and NFS have the single stories.
