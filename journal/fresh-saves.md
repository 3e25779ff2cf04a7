# What is fresh, and what comes first in a long backlog

## The problem

A save counted as fresh if it was among the last 64 that its site had announced, and that site had then paused for 200 ms
([the earlier design](content-order-and-relaying.md)). A study of twenty sites showed that guess to be wrong both ways. The log arrives in bursts,
so a third of a vessel's backlog went express. And a real save that came with a burst, or waited 3 s for one of 16 places, went to the end of the backlog.

## Where the line comes from

| Option | Why not, or why |
|---|---|
| The author's clock | It may be days wrong, and a backlog may be seconds old |
| The peer's first status, as the study proposed | Right for one hop only. An office's link to the hub is weeks old, so a vessel's whole backlog would be fresh there, and the hub would fetch it express on the office's behalf. And a standby link that opens late would move the line past real saves |
| A message on the content lane | It can come after the entries, which take another lane |
| **The sender says it on the log lane, before its first batch, and each site passes it on** | Chosen: `replica/src/exchange/horizon.rs`. Only links that carry entries move the line |

The line is a Lamport timestamp for each origin, since a version has one and has no sequence number. So being fresh is a function of the version. A walk
of the list, a retry and a relay all get the same answer, and nothing has to remember a class.

A gap of up to 64 entries draws no line. Otherwise a link that drops for two seconds would make a backlog of the saves of those seconds, at every site.

## Saves from just before the link opens

In `hawser-bench fleet` the slowest small save to the vessel took 31 to 50 s, with a median of 2 s. It was made after the network's return, in the seconds that gateways take to connect,
and so lay below the line. `save-just-before-link-opens` confirmed that: such a note came after 740 of 750 older files, and now after 3.

A gateway marks where its log stands once a second, and draws the line at the oldest mark of the last 15 s. For each origin it goes back by at most 32 entries, so a flood stays backlog.
Leaving out a fixed number of entries would need no marks, but would send the end of every origin's backlog express, however old.

`hawser-bench --seed 2 fleet --sites 2 --files 1500 --operations 6000 --mbit 1`, one run each on a loaded machine, in seconds:

| | Median save to the vessel | Slowest | Catch-up |
|---|---|---|---|
| The line at link-up | 1.7 | 33.2 | 50.4 |
| Up to 15 s before | 1.6 | 8.4 | 49.8 |

A save still counts as backlog if its link takes over 15 s to open, or its site makes over 32 entries meanwhile.

## The queue

Each user at each site has a line for each of three sizes, with 256 KiB on its way; a site has twice that. The least loaded line goes first.

- **Newest first at the asker, oldest first at the sender.** The sender used to answer the newest first. With a flood that refills its window, another
  person's ask would then lie at the bottom for ever. The windows now bound the sender's queue instead.
- **A flood becomes backlog.** A class of its own would have kept the letter of "never demoted", but gives up to a third of the link to work that catch-up
  does not wait for. A line holds 2 MiB, which is 16 s of half of a 2 Mbit/s link. So a save is demoted only when its own author has made that much more since.
- **With nothing to pass, a burst goes as a backlog at once**, where it keeps its order and has a wide window. At first we asked whether the backlog was empty
  *after* the burst had overflowed into it. Its tail then went express, and two old tests failed: one on bytes from a slow site, and one on `hawser fetch`.
- **Half of the link.** Express could get 128 KiB ahead, and one bulk parcel of any size wiped that out. Now bulk bytes pay it off one for one.
- An earlier version of the same file may be deep in the sender's queue. If it is small, it is hurried.

## Figures

One run each, side by side on four cores of a loaded machine: `hawser-bench --seed 1 catch-up --size quick`, with a floor of 21.7 s.

| | Seconds | Bytes to the vessel | From it |
|---|---|---|---|
| The guess | 32.6 | 7,018,218 | 1,894,277 |
| The horizon, the lines and half of the link | 32.4 | 6,991,650 | 1,994,096 |

Likewise `hawser-bench freshness --situations return return-behind-log --saves 40 --return-megabytes 25 --entries 25000`, between a vessel and an office
that is not the primary. These are seconds at the median and for the slowest of 40 saves. The new figures include hubs.

| Behind | 7106f08, to the vessel | From it | Now, to the vessel | From it |
|---|---|---|---|---|
| 25 MB each way | 2.3, over 120 | 2.2, 6.2 | 2.0, 5.3 | 1.9, 5.7 |
| And 25,000 entries from the shore | 2.3, 113 | 1.9, 7.3 | 2.1, 9.2 | 1.9, 4.9 |

The parts were not measured apart. The first runs of `hawser-bench freshness --situations return` gave both directions the same bytes, so that half of the
saves needed no fetching. Those figures are thrown away.

## What was lately used

An `open` appends two ids to a bounded list, under a lock that nothing else holds for long. Once a second the node moves them to its list of the latest.
While the site is over 30 minutes behind, every node sends its whole list every 5 s, and the gateway forgets what it has not heard for a minute. That needs no
acknowledgement, and nothing when the gateway changes. Those versions get a class with 8 parts of the link, against 4 for the rest of the backlog.

An order within each backlog would have been less code. But 500 files of each author are jobs already, and those can be hours.
It is off in shorter backlogs, because leaving the order of saving costs bytes, and the whole is soon there.

Its test on a real fleet first used 0.1 Mbit/s, and never passed. At that rate a full link counts as stalled, is reopened every 12 s and ends on TCP,
where even `hawser fetch` of one file had not returned after 15 s. That has [since been mended](bad-networks.md#a-link-that-is-only-full). At 0.5 Mbit/s the test passes.

Not done: the list does not outlast a restart of its node, a program that reads every file pushes people's out, and blobs that were asked for already keep
their places, which is up to 64 MiB for each class.

## Passing the log: first thoughts

It has since been [built in another way, and taken out](previews.md). A fresh save then still waited for its own entry. At about 55 bytes each, 2 Mbit/s carries some 4,500 a second, so the target of 10 s holds up to about 30,000.
These options were judged from the code alone. None has been through the simulator.

- **The net change, by `replica/src/transfer`.** It answers from the state at one moment, so a later save waits for all of it, and for the adoption. It also brings
  the log since the two parted, unless that has been dropped. And it costs at least a hash for each changed file: 100,000 files are 13 s. It could shorten a catch-up
  of many saves on few files, but cannot give 10 s.
- **Previews that are strictly read-only.** They have no fewer states than the study's. Somebody opens the preview, edits it and saves. That save cannot fail or wait
  for the link, by the promises. If it names the older version it makes a needless conflict, and if it names the preview it names what the log lacks.
  And since a site never falls back to an older version, a preview must be durable and on all nodes, so it is rows in the tree in any case.
- **An echo: the save once more, as an ordinary entry.** The hub writes it under an origin of its own, naming only what the far site holds, so that it needs no
  place in the backlog and the log stays closed. Equal files at one place already merge, and a save on top of the echo is an ordinary save, so there is no new
  layer. It needs a new operation that makes the echo an *alias* of the true version, or the next true save would conflict with it. It also has to carry the rights of its
  ancestors, since the backlog may have closed a folder. This is the one to try first.
