# Fresh reads across a site's nodes

Once a save returns on one node, an open on any other must see it. We built this three ways. All three are in commit
`2989b76`, chosen by `HAWSER_FRESHNESS`; the next commit on the subject keeps only the last. We have since
[gone back](#what-the-kernel-may-keep) to the second.

- **Ask** (`ask`). Each request from the kernel waits for a read barrier: the leader confirms its majority and names a
  log position. Concurrent requests share one.
- **Lease** (`lease`). A node repeats the barrier every 75 ms, and each lets it answer by itself for 270 ms. A call returns
  once every such node has applied it, or after 300 ms.
- **Lease and kernel** (unset). The same, and the kernel keeps attributes while the lease runs. They are taken back before
  the node confirms a change.

## Figures

`hawser-bench fresh-reads --seconds 4`: three nodes, four clients on each, 1,000 files of 16 KB three directories deep, Zipf
popularity, 5% saves with `fsync`. An *open* is open, read and close. Every read is checked, and none was stale.

Median of three interleaved runs, with the range in brackets, in milliseconds. The build was `opt-level = 2`, on a shared
32-core machine whose load average was between 57 and 188, so compare the columns and trust no absolute figure.

| | Ask | Lease | Lease and kernel |
|---|---|---|---|
| Open, p50 | 20.5 (14.7–40.3) | 0.90 (0.68–1.10) | 0.51 (0.43–0.67) |
| Open, p99 | 40.0 (29.7–230) | 4.4 (2.7–5.5) | 5.1 (2.6–6.1) |
| Save, p50 | 26.4 (18.4–56.4) | 5.4 (4.8–8.5) | 9.6 (4.4–11.2) |
| Calls a second, flat out | 718 (323–827) | 5,901 (5,329–10,049) | 7,083 (6,156–12,877) |
| Worst call, follower killed | 139 (35–200) | 321 (305–330) | 313 (306–342) |
| Worst call, follower paused | 47 (34–93) | 318 (317–321) | 312 (306–319) |
| Worst call, leader killed | 852 (833–973) | 1,186 (1,169–1,290) | 1,161 (1,104–1,204) |
| Worst call, leader paused | 969 (860–992) | 1,130 (1,109–1,237) | 1,191 (1,121–1,309) |

We expected asking to cost one round trip for each open. It costs about a dozen, one after another, because the kernel looks
up and checks each part of the path separately. For the same reason it makes *saves* slower, though leases add a round to
those. Caching attributes spares the permission checks; the two lease columns differ in saves only by noise.

## What leases cost

- Losing any node stops saves for 300 ms, where asking does not notice a lost follower. With a first choice of 500 ms the worst
  call was 1,449 ms, too near the limit of 2 s.
- A slow node delays each save by up to 100 ms before it loses its lease.
- They are weaker. A change that has not returned yet, or that came from another site, can show on one node a moment before
  another. Closing that gap would make readers wait whenever anything is being written. So `status`, `user.hawser.state` and
  lock tests still ask, and `wait` waits for all nodes. Asking is also what a node without a lease does.
- They assume that monotonic clocks run within 10% of each other. Wall clocks play no part.

No node grants a lease. The argument is only this: a barrier begun after a call was applied includes it, so 300 ms later every
lease has either ended or includes it. That is why an election needs no special case.

## Why the kernel never keeps names

It would spare most of the remaining requests. We worked through three ways, built none, and each fails:

- **Invalidate the name.** That needs the directory's lock, which a waiting call holds, so two nodes can deadlock. A timeout would
  cure that, but the wait is also uninterruptible. A node killed during it would keep `/dev/fuse` open, the call would never
  be aborted, and the process would never finish dying.
- **Let a short timeout run out.** The kernel starts the timer when the caller wakes, not when we answer, so on a busy machine it
  has no bound that we know.
- **Drop all names at once** (Linux 6.16). It takes no lock, but it detaches each directory until it is looked up again, and
  `getcwd` may fail meanwhile.

The late timer affects attributes too, but less: any call that names a path comes to the node first. Only an `fstat` on a node
that has just been cut off, with the kernel more than 30 ms late, could be answered after its lease.

## Taking back too often

Twice (seeds 9550 and 9623) a program opened a file, its node was cut off, and when it got the file's lock seconds later it read the *old* length, and wrote over an
acknowledged line. When attributes are taken back, the kernel also discards any answer that is on its way, and then goes on with the size that it had. A node without a lease
answers slowly, never pruned its loans, and took every one back at each change that could have touched anything. So every answer could be discarded. A loan is now taken back once, and
only while it can still be running. That cause comes from reading the code and the kernel's rule. `late_locks.rs` plays that sequence, but it has not been seen to fail on the old code, so the evidence is only that the checker no longer sees it.

## Giving notice too readily

The promise checker found a walk through a hundred small files taking over 10 s. On six cores, with no faults, its reads took 2 ms at the median and 715 ms at p99, with
little between. We guessed that leases lapsed because renewals were slow. A line in the log for each renewal showed otherwise: nine in ten took under 45 ms. But one confirmation
over 100 ms cost a node its lease, 235 times in a minute among twelve nodes, and it needed up to 128 quick barriers in a row to get it back. So the nodes had none for 37% of the time.

Notice for one hiccup helps nobody, since the writer waits for the tenant or for the end of its lease anyway. Now a tenant is given notice if it does not answer within its lease,
or has been late every time for a second.

| Four sites of three nodes on six saturated cores, 40 s, one run each | Before | After |
|---|---|---|
| Notices | 235 | 18 |
| Time without a lease | 38% | 1% |
| Read, p99 | 715 ms | 41 ms |
| Save, p50 and p99 | 201 ms, 2.3 s | 248 ms, 0.8 s |
| Reads that were made | 5,240 | 9,683 |

That left the way back. After an election a busy node could go ten seconds without a lease, since one barrier over 100 ms started its count again. Now only a barrier that would have lost
it the lease does, and it needs 64 quick ones at most.

The price: a paused node now holds saves up for about 570 ms in all, up from 400, though no one call waits more than 300. A node that has turned slow delays them for a second longer,
and one that is quick once a second goes on doing so.

## What the kernel may keep

Lending attributes gave wrong answers in three ways. Taking a loan back makes the kernel discard an answer that is on its way, which no care about timing can rule out.
An access list lives as long as the attributes, and a lookup renews those without it. And `sendfile` never asks for them. So now:

- **Nothing is lent.** That is the middle column above.
- **Reads and writes bypass the cache**, from Linux 6.6, so one read is answered from one version. A site of one node kept its cache
  [until that gave zeros too](bugs/truncation-on-own-node-reads-as-zeros.md).
- **What is left is refreshed**: the size, and the pages of mappings and of `sendfile`. FUSE's own messages can grow a file but not shrink it, and they discard answers too.
  A lookup does all that is needed, and an answer that it displaces is older than its own. So the node looks the inode up on its own mount, by number, in a directory whose
  name is secret and too long for a real one. If its user may not enter the root, its gate makes the lookup.

A refresh is repeated until the kernel has taken its answer, and every other answer with that file's size waits for it. `sendfile` is
[made to ask first](bugs/paused-node-sends-old-version.md), so only mappings still depend on what follows.

The node confirms a change only after the refresh, or after 0.2 s, and does not wait for a file that it is saving itself: two nodes would wait for each other.
