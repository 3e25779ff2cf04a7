# Which bytes go first, and by which way

All timings are single runs on a machine that was shared and overloaded (load 130 to 270 on 32 cores).

## The sender chooses, at the last moment

To fill a long link the receiver must ask megabytes ahead, and at 2 Mbit/s that is minutes of queue. So the queue is at the
sender, by class, and asking far ahead delays nothing.

Telling a fresh save from a backlog needs no clock: the newest announcements get a small class of their own. The tail of a
backlog passes through it too.

## Choosing well was not enough

A 20 KB save behind 200 MB of small files still took many seconds to reach a vessel. The vessel was fetching from three
peers, so each had a third of the link, and four parcels already in one lane's buffers took seconds to drain. We moved
fresh small saves to the lane for requests, which overtakes content. Seconds at p95, over 25 or 30 saves:

| Transport | Fresh saves go | Office, behind a large file | Vessel | Office, behind small files | Vessel |
|---|---|---|---|---|---|
| TCP with BBR | with the content | 1.49 | 3.71 | 1.88 | 10.88 |
| TCP with BBR | on the request lane | 2.83 | 5.68 | 6.70 | 20.20 |
| paced | with the content | 0.77 | 3.43 | 1.23 | 9.09 |
| paced | **on the request lane** | 0.75 | 2.83 | 1.00 | 3.80 |

Over TCP it made things worse, and we nearly took it out. We think that the light connection lost against the busy ones in
a queue that overflowed; we did not confirm that. TCP is now only the fallback where UDP is blocked, and is slow to be fresh.

The request lane always goes first, so small saves at 1.5 times the link's rate then starved a 5 MB file for all of the
300 s that `hawser-bench urgency` waits. Now they may get only 128 KiB ahead of the content lane, and the file took 88 s.

One good run had hidden a worse fault. These are ten, ten and eight runs behind files of 200 KB, as p95 at the vessel:

| | Within 5 s | The others |
|---|---|---|
| Files of up to 256 KiB take the request lane | 5 | 9.5, 10, 19, over 120, over 120 s |
| Only those of up to 32 KiB | 5 | 6.7, 8.0, 10, 11, 25 s |
| And 128 KiB may always go in 2 s | 8 | none |

The tail of the backlog does not drain in seconds: it held the lane for 50, and saves that could not get a place joined the
backlog. The shorter stalls went with the last change, so we put them down to the bound against starvation, which made a
trickle of saves wait for a slow content lane. Only the benchmark shows that part; no test does.

## A backlog of small files looked fresh

Behind 800 MB of 16 KB files, p95 at the vessel was over 120 s. Each time the primary stored some of the backlog, those files counted as just
announced, and pushed real saves out of the fast lane. Being stored is now an event of its own. And each site's saves wait apart, so that one's flood
does not push out another's; during a flood that site has no fast lane at all. The same benchmark then gave 3.5 s.

We considered the author's clock, and its Lamport timestamps. A clock may be days wrong. And the tree is read later than it is
announced, so the highest timestamp seen can be ahead of a save that is still to be looked at. A person who saves during their own site's flood
is still taken for part of it.

## Relaying by referral

A fixed tree of sites would need rates that nobody has configured, and repair when a site leaves. Instead the sender remembers
who has asked for a file, and refers each newcomer to the one before. That one keeps the asks waiting until it has the blobs.
With 20 sites and 20 MB from a vessel, over TCP, the file left the vessel 1.049 times and entered no site more than 1.085 times,
headers and acknowledgements included.

What went wrong on the way:

- **Sites waited for each other in a circle.** When the author was cut off, relays that had part of the file referred to each
  other, and nothing moved for a minute after the link returned. Now only a site that has the whole file refers, and waiting
  asks are looked at again whenever their relay changes its source. The minute remains as a backstop.
- **A chain crawled, but only with a large file.** 50 MB reached 20 sites in 1.18 crossings of the slowest link, and 100 MB
  in 1.89. One hop sent a single blob in each round trip. We suspected the pace, but the order of asks was to blame: it
  depended on the order in which a site's lists had arrived, so a follower filled its window with blobs that its relay would
  fetch last. Every site now asks in the order of the file.
- **A slow peer was taken for a silent one.** A parcel that took over 30 s was dropped when it came, and asked for again, for
  ever. Review found it. Late blobs are now kept, nothing is asked twice, and such a peer gets longer each time.
- **A file that shrank was never fetched**, if its author left while the larger version was coming. Only the list of the old size
  was walked again. Random saves and cuts found it at seed 147 (`fetch/tests/weather.rs`), and 1,600 seeds pass since.
- **A deleted file kept coming.** Up to 16 MiB of asks were already at the sender. They are now cancelled.

## Known costs

- A chain is as slow as its slowest member so far. Round trips tell an office from a vessel, but not a fast office from a slow one.
  A test with one site at 0.5 Mbit/s timed out, we believe for that reason. Fleets of three now form a chain only over a
  satellite link; larger ones still have the weakness. The cure is to order the chain by measured rate.
- Round trips are measured when a link opens, and not again.
- After a cut or a change of gateway, what is left of a backlog goes by id, not in the order of saving, and compresses a little worse.
- A new file has no base. A temporary file that is fetched before it is renamed over its original comes as whole chunks.
- Every site asks the author once for each small file, about 70 bytes, even when it is then referred elsewhere.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

The site's leader fetches what the log has announced. It asks for thousands of blobs at a time, and only for those that it
lacks. When a version is whole and on a majority of the site's nodes, it is shown.

**Only what changed.** With each ask, the site says where in its own version of the file the blob probably came from. If the
sender still has that version, it sends the difference; this goes for lists as well as chunks. What is left is compressed in
streams that last as long as the backlog, and a backlog goes in the order in which it was saved, so files help to compress each other.
A version that is superseded before it is asked for is not sent, unless it is the newest that the primary holds,
and one that is deleted stops. One that has begun is finished before its successor, so a file that is saved faster than it can
be sent still advances. Over a satellite link, a new file of over 256 KiB waits 3.5 s, in case it is a temporary one.
Below 5 Mbit/s a backlog of content waits while its entries are still arriving, since later ones supersede much of it.

A new file has no earlier version to differ from, unless it is a small backup such as `hull.bak` beside `hull.dwg`. So if a connected site hears of a temporary file before the rename that puts
it over its original, it may fetch the changed chunks whole: about 100 KB for each place that was edited. The same goes for
a file saved under a new name, unless it is [compressed inside](../docs/network.md#files-that-are-compressed-inside).

**As hard as keeps the link full.** On a slow link one thread compresses as hard as it can. If the link has to wait for it, up to 12 threads
work ahead, at the hardest level that keeps up. They leave two processors alone, and give way to people's saves. On the fastest links
large blobs go as they are stored. The receiver rebuilds and hashes on as many threads. No more is made ahead than the link carries in 150 ms, or two parcels,
and a link gives its compressors up after 30 s without work. `hawser-bench fast-links` measures this.

While a node moves over 160 Mbit/s, to other sites and its neighbours together, the threads that do so give way to all others. That needs root or `LimitNICE=-20`, which the package's service has.

Up to 4 Mbit/s, in a fleet at [level](../docs/upgrades.md) 3, whatever compresses is *squeezed*: coded by context mixing, in a tenth to a third fewer bytes than by zstd.
That takes up to one processor and 30 MB at each end. If either end falls behind the link, it goes back to zstd for a while.

A save is *fresh* if it was made after the link came up, or is among its site's last 32 entries of the 15 s before. It stays so at sites to which it is passed on. A gap of up to 64 log entries
counts as no break, or of 512 when a link reopens within 15 s in mid-catch-up. Each user at each site has a line of fresh saves, newest first, so nobody's wait for another's.
More than 2 MiB or 512 files in one line are a flood, such as `cp -r`, and the oldest of them join the backlog.
A fresh save does not pass the log: its own entry has to arrive first. A million entries take four minutes at 2 Mbit/s.

While a site is over half an hour from having caught up, what was *lately used* comes first: the last 8,192 files that were opened
on each node since it started, and the rest of the last 2,048 folders that those were in. That begins about 20 s after the names have arrived.

`hawser fetch` takes a file or a directory, shows a progress bar, and returns when everything that was incoming there is
readable. It knows only of changes whose log entries have arrived.

**Each byte once.** A save leaves its site once, and the offices pass it on while it is still arriving: see [hubs](../docs/network.md#hubs).
The log, requests, acknowledgements and lost packets come on top, so [a vessel's upload](../docs/performance.md#what-misses-its-target) is more than its net change.

**Interruptions cost only time.** What has arrived is kept, also across a restart or a change of leader. A peer that lacks the
bytes, sends wrong ones or falls silent is passed over for another. In a long search, the first is asked again every few tries.

**A file that does not fit** gives its room back after some seconds if others are waiting, and is tried again once there is more.
