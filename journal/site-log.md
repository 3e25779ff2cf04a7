# The site log on openraft

[Small saves](small-saves.md) later added a second lane, entries that wait for no disk, and files made ahead of time.

## The library

openraft 0.10.2, pinned. Of the Rust libraries it alone has pre-vote, leader transfer and joint consensus together with a
driver. It leaves four things to us, and each was a decision.

## The log on disk

It is also the write-ahead log of the metadata store, which no save waits for. We need one sync for each round, a
torn tail told from damage, and a node that outlives a full disk. Keeping it in the metadata store was ruled out because
a failed flush poisons that store. The `raft-log` crate was not tried: the last two needs are unusual, and the whole of
`wal/` is about 600 lines. It passes openraft's storage suite.

- Segments of 2 MiB are filled with real zeros first, so a round is one write and one `fdatasync` with no metadata.
- A round is one checksummed frame, and is synced before the next is written. A crash can therefore spoil only the last
  frame, and only by leaving sectors zero. A bad frame without a zero sector, or with a good frame after it, is damage.
  A flipped bit in a last frame that happens to hold a sector of zeros passes for a torn write; that is an old disk, as
  far as the restart rule is concerned.
- A damaged log is set aside whole, not salvaged. A prefix can hold entries that a later, unreadable record had truncated.
- Entries stay in memory until purged: 8 to 16 MiB as a rule, and more for a bounded time while a neighbour needs them.
- On any write error the round is kept and written again every 100 ms. A leader in that state hands over.

## Exactly once

Each node has one batch in flight, and sends it again until it has *applied* it. The state machine keeps one session for
each member: a serial number and the last replies. That bounds the sessions without any expiry, keeps a node's commands
in order, and fences its earlier runs. The replies are replicated because a node may learn of its own batch only from a
snapshot.

The cost is that a command may wait for the batch ahead of it. Several batches in flight were not tried: the disk syncs
one round at a time anyway.

## Reads

A barrier asks the leader, who has a majority confirm it anew; all readers that are waiting share one question. No lease
is used, so neither a pause nor a clock can make a read stale. A node that is alone answers from memory.

## Snapshots

A snapshot is a view of the live rows, never a file on the sender. The receiver spools it before it clears anything, so
it needs room for a second copy, and a sender that dies costs it nothing.

The log is purged by bytes, so a young site still has all of it, and a new disk was sent that. On saturated cores it took 30 to 66 s to execute 90 s of the site's work and what was added meanwhile,
which the promise checker took for a node that does not recover. Before it admits a newcomer to a log of over 500 entries, the leader now drops the first two, and so has to send a snapshot.
If its own sync takes over 2 s it sends the log as before.

## Checkpoints

At first the store was synced only before a purge, at 16 MiB of log. We took that for a bound on a restart, and it is a poor one: a
command of a few bytes can be a slice of replay, and a small batch from another site costs a signature check. In the promise checker's seed 8029 a
site lost power with 90 s of work in its log, and on starved cores needed 46 to 55 s to do it all again. We reproduced that at 14 to 15 s, and the
profile was that of ordinary execution.

A node that has applied anything now syncs the store's journal a second later. It does so through a handle of its own, since fjall's sync shuts
out writes. The same seed then served 0.03 s after the election. The bound is soft: a disk that cannot keep up delays the checkpoint, and no save.

## Timeouts

Heartbeats every 100 ms; a follower campaigns after 0.8 to 1 s of silence, with a pre-vote. That leaves time for a second
round inside two seconds. Callers switch as soon as they learn of a new leader, not when their request times out. A
leader that hears no majority for 0.9 s stops sending, or a cut in one direction would keep it in office for ever.

## First figures

One run, in one process: release build, logs on the real disk, no network, a trivial state machine, commands of 200
bytes. The machine was shared and busy (load 16 on 32 cores), so take them as orders of magnitude.

| Three nodes | One caller, median | 64 callers, a second |
|---|---|---|
| Submit on the leader | 0.53 ms | 47,000 |
| Submit on a follower | 0.52 ms | 33,000 |
| Barrier on the leader | 0.09 ms | 302,000 |
| Barrier on a follower | 0.21 ms | 198,000 |

Alone, a submit took 0.32 ms and a barrier 150 ns. After each of eight kills of the leader, a follower's next submit
returned in 0.76 to 0.99 s.

## A deadlock

The promise checker found a leader that hung for good. One statement borrowed the applier's `watch` channel twice. Such a borrow is a
read lock, and a waiting writer shuts out the second. Two milliseconds of sleep between the two made an ordinary test hang. There is
no regression test, since the window is otherwise microseconds; the members are now handed out by a function that lets go first.
