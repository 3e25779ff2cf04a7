# A site's nodes exclude each other

**The problem.** Three scripts showed one node not knowing what another had open. Two Windows clients on two Samba servers both wrote a drawing that
each had opened denying writes, and one save was left only in the history. A program started beside another node's writer, and crashed. `restore` wrote over a running program.
Ordinary opens and saves were not to gain a round.

## Where opens are recorded

| Option | Outcome |
|---|---|
| Every open for writing is a lock in the site log | Two more rounds for each save. Not built |
| Only one node may serve the share | Exact share modes, but it helps Samba alone, and shares that exist would need a new `smb.conf`. Not built |
| **Each node keeps its own claims in memory. The rare side takes a lock, and then asks** | Chosen: `fs/src/locks/claims.rs` |

A start already took a round for its lock, and now adds one question to each neighbour, which touches no disk. A node's first Samba open takes a round. Later ones take none,
and ask the neighbours only if they write and another node has served Samba since it started. The lock on the root reuses `Family::Running`, so nothing stored has changed.

## Learning Samba's share modes

Tried with Samba 4.17 on three nodes. One client held a file for writing and shared it for reading.

| Share | Its lock on the whole file | A second writer, on another node | An overwrite there |
|---|---|---|---|
| As it was | granted | **let in** | **let in** |
| `kernel share modes = yes` | **the first open is itself refused** | | |
| `fruit` with `fruit:locking = netatalk`, which turns modes into `fcntl` locks | **refused** | refused | refused, **after the file had been emptied** |
| As it was, with claims | not touched | refused | refused |

`fruit` was my first choice, since it needed no code. So the mount does not know the modes, and takes each open for the usual kind, which lets others only read.
That refuses two writers who both share writing, and admits a reader whom one server would refuse. Neither writes over anything.
Samba turns `ETXTBSY` into a sharing violation, and opens a file before it empties it, so the refusal comes in time.

## A silent node

- A start cannot wait for a minority. It goes ahead, and locks a second byte. The silent node's save sees that and fails. Going by the first byte would let
  a start that is about to be refused fail the rightful writer's save. A save that was already on its way when its node fell silent is not stopped.
- A Samba writer waits until the silent server is given up, as for any lock. That node's writers have then lost a lock, and are stopped by the same fence.
  They are spared if no other node serves Samba, or every long pause would cost a one-server office its open files.

## Locks on directories

Linux [never passes them on](bugs/directory-lock-holds-on-one-node.md), so the gate holds a lock in each kernel in place of the other nodes' (`fs/src/locks/directories.rs`).

| Option | Outcome |
|---|---|
| Copy what `/proc/locks` shows to the other nodes | Late by the time of a look. Jobs that start at the same second, which are what the lock is for, would both get it. Not built |
| A permit at every open of a directory | Two rounds for each listing, and for each save that syncs its directory. Flags do not help: a shell's `exec 3<DIR` and C's usual open before `fsync` have the same. Not built |
| **A permit when a shell or `flock` opens it** | Chosen. Six scripts on three nodes counted to 7 of 60 before, and to 60 now |

An open with `O_DIRECTORY`, as for a listing, and any open in a site of one node cost nothing more. Others, such as SQLite's before it syncs a directory, cost one look in `/proc` and no round.

Left over are [other programs' locks](bugs/programs-directory-lock-holds-on-one-node.md). At first [a free lock could be refused](bugs/free-directory-lock-is-refused.md) too.
`flock` cannot try for an exclusive lock without letting go of a shared one, so a shared stand-in is missing between two system calls of the gate.

## A second tester

Somebody who had written none of this tried it on three nodes beside a second site, once each.

| Tried | Outcome |
|---|---|
| A running program, written from another node by `cp`, `>>`, `truncate`, `O_TRUNC` alone, `rsync --inplace`, as another user, and after a rename | All refused, in 1 to 3 s |
| Running it there too, `chmod`, `cp -f`, editing a running shell script, writing another site's version that has replaced it, writing it once its node is killed | All allowed |
| Copying on one node and starting on the next, 50 times | No false refusal |
| `flock` on a directory from three nodes, also after a rename | Counted to 24 of 24. `-n` was refused, `-w` waited, and a listing did not |
| `smbclient` on a second node: `put`, `rename`, `del`, `deltree`. Setting the size through a handle for attributes | Refused, and the holder's save was whole. A delete [only at its close](bugs/samba-delete-is-refused-only-at-close.md) |
| The same: `get`, `setmode`, a stream, renaming the directory above | Allowed, and the holder's save followed |
| `put` after the holder's node is killed | Done after 11 s |

Nothing of [older kernels](older-kernels.md) was tried again.
