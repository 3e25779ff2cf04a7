# A hundred sites, on several machines

## The question

Does a vessel's return among 100 sites meet its targets when no site is short of processors? [One machine](return-to-a-fleet.md#a-hundred-sites) cannot say:
its 32 cores never finished the set-up, which took 94 GB and nearly all process ids. Six vessels took 1.97 floors on starved cores, and that may be the load or the design.
A core for each site should do, so each run gets 13 machines of eight cores.

## How it was run

`hawser-bench --seed S --hosts ... --host N fleet --sites 100 --files 10000`, with `--operations 64000` for one vessel, and `--returning 6 --operations 30000` for six.
All 100 sites save a note every two seconds. Disks are in memory. These are **single runs on virtual machines** that differ by up to twice in speed, and at times lost 40% of their processors to other tenants.
Every host runs the same program and passes the others only packets and figures, so the benchmark is the same as on one machine. At first a packet crossed after its delay, and the real network's jitter reached the pacer. It now crosses before.

| Added | Vessels | Seconds | Floor | Floors | Upload over change | Small saves, p99 to it and from it, s | Peak of the primary and of an office, MB |
|---|---|---|---|---|---|---|---|
| Nothing: 51a61d31 | 1 | Stopped at 450 | About 155 | | | | 1,700 and 900 at one look |
| | 6 | Stopped at 540 | About 155 | | | | 3,000 and 1,400 likewise |
| 1 to 4 below | 1 | 209, but [with a needless copy](#what-is-left) | 155 | 1.35 | | | |
| | 6 | Stopped at 410, stuck on 130 files | | | | | |
| And 5 to 9 | 1 | 198, every byte right | 152 | **1.30** | 1.44, met | 10.6, 16.9 | 1,531, 1,014 |
| | 6 | 243, likewise | 153 | **1.58** | 1.6 to 3.0 | 45, 48 | 1,773, 1,497 |
| The same, hub killed, one office at 0.5 Mbit/s | 1 | 223, likewise. The kill cost 6.5 | 167 | 1.33 | 1.51, met | 8.5, 31 | 1,442, 959 |
| And 10 | 6 | Stopped at 600, with half the sites stuck on about 140 kB | | | | | |
| And 11 | 6 | 211, every byte right | 160 | **1.31** | 1.5 to 2.7, met by three | 51, 45 | 1,559, 1,375 |
| | 1 | Stopped at 340, with at least four notes of other vessels stuck | | | | | |

In the set-up of the runs with six before change 10, and of that with the kill, a file had to be hurried by hand with `hawser fetch`.

## What it showed

The changes were not timed one by one, since a run takes ten minutes. Each has what was seen of it.

1. **Reading the version vector scanned every old version of each origin's row.** An idle primary spent 79% of a core on it, and now 20. In `steady --seconds 60` on 48 cores, p99 fell from 25 to 30 s to 5 to 7, with 2 to 4. The earlier 20 s had been too short to show it.
2. **The primary sent the log to 99 sites**, which filled its 20 Mbit/s: after a minute, offices lacked 7,000 to 26,000 entries and two vessels 56,000. It now goes down a tree of eight. After 90 s no site was more than a few hundred behind.
   At light work the primary sends 129 kB/s for 325. Fleets of up to 24 are as before.
3. **Offices took themselves for slow** when they had a small share of a crowded sender. Such a sender now accuses nobody.
4. **Each link had its own large compressors.** Only four have now, and those between a hub and its wards. Offices at work in the set-up fell from 1.3 to 1.8 GB to 0.6 to 0.9.
5. **The site that got no entries.** Some 35 offices stood still for five minutes. One that we looked into had reopened its link to the primary, and a pull waits while any other claims the same news. Among 69 peers one always did.
   Later pulls now give way, peers announce once a second, and the vector is kept. This is very likely [the 65 s](return-to-a-fleet.md#a-hundred-sites) too.
6. **The primary changed its role ten times in one return**, and vessels then hunted for standbys. In a large fleet it stays an office. Letting any faster peer make a site slow was a mistake: 20 offices and more became wards.
7. **Previews kept a peer from answering** that it needed no more: the primary sent 16 MB/s to an idle fleet for 40 s. That they were previews is inferred. They now pause until it answers.
8. **An ask left from an earlier plan** could have a higher rank than its job, so two relays could wait for each other. Found by reading, for the 130 files. For large files the same fix made a flapping author send twice, and was taken back.
9. **Small streams were halved.** Under heaptrack, zstd had 175 of an office's 250 MB of heap at light work. The gain is within the noise for an office (277 to 275 MB), and 369 to 334 at the primary.
10. **A want was dropped**, three times: one file of a slow author stayed incoming on an idle fleet, and outlasted new links, until `hawser fetch`. Our first guess, a long back-off, was wrong. The second is a preview's change of key.
    Since that is unproved, the wants are also walked 15 s after any work. The primary takes no wards now.
11. **Offices whose source lacked a file all turned to the primary**, which sent 2.3 MB/s of content for a minute. They ask three neighbours first.
12. **Fresh saves passed for progress**, so the minute after which a relay stops waiting never ended. Only bulk counts now, and an office then asks elsewhere. [A cause](#the-standstills) was found later.

## The standstills

A site that was told "I lack it" asked every other peer before it asked that one again. A hub says so if the entry reaches it over 3 s after the ask, and it may then be the only office that gets the bytes.
Each further ask cost a round trip, or 3 s more where the entry had not come, or the whole of that office's own search if its rank was lower. So the searches ran one after another. They kept getting answers, so nothing counted as silent.

The fetcher's test fleet shows it. One note is saved on a vessel that has only its hub, which hears of it 6 s late. These are the round trips from then until all have it:

| Sites | Before | Waiting only at the first six sources | **Every fourth ask after those goes to the first again** | Both |
|---|---|---|---|---|
| 14 | 35 | 30 | 13 | 13 |
| 30 | 136 | 111 | 11 | 11 |
| 70 | 237 | 200 | 11 | 11 |
| 70, as backlog | 62 | 62 | 17 | 17 |
| 70, of which one in eight has the entry | 402 | 167 | 21 | 21 |

The one in bold was kept. Both together tripled its asks for a file that nobody has, among 30 sites.
The price is a longer search in vain. Forty large files that nobody has held up another for 118 round trips among 15 sites, up from 103, and for 328 among 30, up from 198.

The question for several machines: is that the standstill that was seen there, and does the return now finish, three times with new seeds?
Each program also logged the wants that were over 25 s old. Nothing was hurried by hand. No run had 278b8a51 or anything later.

| Code | Seed | Vessels | Seconds | Floor | Floors | Upload over change | Small saves to it: p99, slowest, s |
|---|---|---|---|---|---|---|---|
| That change, bb0fb18d | 77102 | 6 | 221, every byte right | 159 | **1.39** | 1.6 to 2.0, met by five | 35, 55 |
| | 77101 | 1 | [Broke down in the set-up](#adoptions-that-feed-on-each-other) | | | | |
| And 44ceac97, which waits before adopting | 77103 | 1 | 211, every byte right | 165 | **1.28** | 1.34, met | 6.1, 204 |
| | 77104 | 1 | 201, likewise | 163 | **1.24** | 1.34, met | 5.8, 89 |

None of the three returns stood still. That the earlier two had this cause is likely, but not proved: nothing recorded their searches.

## Adoptions that feed on each other

With seed 77101, while the offices worked and no site had failed, seven offices adopted previews as lost. An adoption is a new version, which is previewed in turn.
Within minutes 77 sites had adopted 2,144 changes, and one listed 48 conflicts. Commands on those files then ran so long that 94 sites skipped some as poison, and links stopped trading.
All three stacks that were taken were in `Record::hold_back`, whose work grows with the cube of a file's forks. The fleet had not recovered after six minutes. Its bytes were not checked.

A source vouches only for entries that it or its own sources hold (`View::prospect`). So a preview that has been made anew from a preview twice seems lost, though its entry is only late.
The simulator shows that with four sites: one saves, each previews to the next, and `lost_grafts` at the last names the graft. Its random histories cannot, since they adopt only once all is quiet.
The log's tree makes such chains. That the first adoptions here came about so is inferred. Our first guess, the rule that keeps a deleted file, was wrong.

In 44ceac97, which is in the history as 6e6567eb, a site among more than 24 adopts only what has seemed lost for two minutes while it was not far behind.
With seed 77104, 23 grafts at each of two offices seemed lost for a minute, and none was adopted. With 77103 none seemed so. [The known issues](../README.md#known-issues) say what is still open.
Waiting only makes the mistake rarer. A cure would have the source answer "still to come" for as long as it waits itself, without two sites waiting on each other's word.

## At rest

`steady --sites 100 --seconds 60 --idle-seconds 120` on 104 cores, up to change 10: a save is at all sites of a host within 2.3 to 3.7 s at p99.
**An idle vessel costs 5.1 MB a day**, and 5.0 over four minutes before any change. The 28 came from watching for only 10 s, too soon after work.
At light work it sends 2.0 kB/s, up from 1.5, since it now acknowledges on two links.

## What is left

- A vessel receives 1.22 times its change, so 1.25 floors needs fewer bytes. Its link also dips for some 10 s when it moves from the primary to its hub: it had spent 17 s on trying other vessels as standbys.
- Memory. An office has 275 MB at light work, and up to 1.5 GB as a hub in a return, most of it outside zstd. That was not profiled. Idle links could give up their streams.
- A few offices still take themselves for slow.
- During the flood of previews, a dozen sites adopted five or six changes of an office, and one conflict copy resulted. It was probably [the same fault](#adoptions-that-feed-on-each-other).
- In two returns the slowest note to the vessel took 204 and 89 s. That was not traced.
- When a preview's entry comes, nothing tells the fetcher of its true author. One office went on searching under the old one for 48 s.

## A standstill among five sites

In the audit's seed 3000 a vessel lacked one save of 35 KB for two minutes, though both offices that it had links to held it. The cause was not found.
Everything in the logs fits each office having left one ask for a superseded version unanswered, but reading the sender's code showed no way for that to happen.
It did show why that would last: a silent peer was never asked again, and so never answered. And only saves of up to 32 KiB were sought elsewhere after a minute.
A small file is now asked of a silent peer if no other is left, and any small fresh save is sought elsewhere.
The first try also cancelled asks when there was no other peer, and a link on which a parcel takes minutes then delivered two files of three. Whether this ends the standstill is not shown.
