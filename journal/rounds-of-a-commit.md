# The rounds of an SQLite commit

The checker's short seeds broke `NoWaiting` on a crowded machine, nearly always by one insert into a database with a rollback journal.

## Where the time went

A build that logged each request of the checker's SQLite processes ran two sites of three nodes on two cores, without faults, on a disk that others kept busy.

| Requests | How many | Seconds | Share |
|---|---|---|---|
| Locks and unlocks that succeeded | 797 | 89.5 | 57% |
| Locks that were refused | 65 | 11.8 | 7% |
| `unlink` | 52 | 14.7 | 9% |
| `fsync` | 141 | 12.6 | 8% |
| `write`, which saves a commit in WAL mode | 698 | 11.9 | 7% |
| `create` | 52 | 8.4 | 5% |
| Lookups and attributes | 8,139 | 4.3 | 3% |

At the worst of that run a round took 0.4 to 0.5 s, and a read barrier under 0.1 s. In the failed seeds of four sites the cores were 35% waiting for the disk.

Two guesses were wrong:

- **That nodes lose their leases,** and each part of each path then costs a barrier. Only 20 of 8,139 lookups and questions for attributes found no lease.
- **That locks should not wait for the disk.** A journal's creation already does not, and took as long as an `fsync` at the worst: 458 ms against 414. On a busy site it queues behind others' saves.
  It would also let a start on trust forget a lock whose holder lives. Not built.

So the time is the number of rounds.

## What was cut

| Rounds, by the log of one node | Before | After | By |
|---|---|---|---|
| The read lock | 3 | 1 | The shared bytes are taken with the pending byte, and that is given up with the next change |
| The reserved byte | 1 | 1 | |
| The write lock | 2 | 1 | The shared bytes are taken with the pending byte |
| Unlocking | 3 | 2 | The step down to a read lock goes with the next |
| The journal: made, synced twice, unlinked | 4 | 4 | |
| The database: synced, finished | 2 | 2 | |
| The unlinked journal is released | 1 | 0 | Its hold has gone with it |
| **A commit** | **16** | **11** | |
| **A query** | **4** | **2** | |
| A try that is refused the write lock | 5 | 3, and 2 for each further one | |
| Any other refusal | 1, or a barrier | A barrier | |

A connection's first statement reads the schema first, which is one more query. `fs/src/sqlite/steps.rs` says why no connection can tell.
The site's table only ever has *more* than a program has asked for (`site/src/locks/spare.rs`), so no mistake in foreseeing a step can let two writers in.

Not built:

- **Unlocking in the background,** or keeping a lock for the next transaction. It would save two to four more. But a program without a busy handler that waits for another to finish would then be refused.
- **Refusing from the lease, without a barrier.** Each unlock would have to wait for all nodes, and the barriers are a fifth of a round each.
- **Skipping the journal's first `fsync`.** A successful `fsync` is a save, whoever makes it.
- **Finishing the database in the order that unlinks its journal.** It would save one, and needs a new order.

## Other saves

| Rounds | |
|---|---|
| `cp` to a new name | 3: create, save, release |
| `echo >` or `dd conv=fsync` to a new name | One more, since both close a duplicate of the empty file, which is a save |
| `echo >>` | 2 |
| `sed -i` | 6, two of them for the owner and the mode |
| `smbclient put`, to a new name and over a file | 5 and 3 |
| The same to a temporary name, two renames and a delete | 10 |
| Opening a database in WAL mode, one query, closing | 15 or so |

Each but the release answers a call that must be durable when it returns. Samba sets the access time to what it shows, and Windows' attributes to what they are after each rename.
Those look needless, but the first stops the access time following the modification time, and the second can settle a conflict of values. They stay.
