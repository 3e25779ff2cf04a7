# Hubs, and a tree among the offices

## The problem

Among 20 sites a returning vessel took over 2 floors, and sent 6.5 times its net change, because every peer fetched from it. Referrals spared it
only large files. "At sea" meant a long round trip, measured once, so an office fetched through a vessel in low orbit, and one site at 0.5 Mbit/s
held up a chain.

## What was chosen

- **Each site decides only its own role**, and tells its neighbours. We considered a map that the primary computes, and one that is gossiped. The first
  fails when the primary is away, and the second puts N squared on the links.
- **The order of the offices is a hash of office and author**, not their rates. Sites whose views differ then still agree on who comes before whom,
  and an ask waits only for a lower rank. The price is that an office up to three times slower than the rest can slow a chain by as much.
- **An author sends to one site, whatever is known of it.** So a vessel that has not been measured yet already uploads once.
- **A chain for large files, a binary tree for the rest.** With three children each, a large file would take three crossings where the chain takes one.
- **Rates come from real traffic.** A probe long enough for the pacer to climb would cost a vessel half a megabyte, and a packet train is lost in the noise of a
  busy machine. We tried neither. A backed-up flow does not say which end is slow, so both suspect themselves, and the next partner clears the innocent one.
- **The log stays with the primary** while that is in reach, since a hop more would delay every commit. Closing the other links confines it to hub and standby otherwise.

## What went wrong

- **The primary's number of wards went by rates.** A vessel's measured rate wobbled between 0.2 and 2.9 Mbit/s, and it changed hubs eight times in 22 s. It is now two.
- **Needless links were closed after 30 s, and not while in use.** On a machine at load 700, all 19 peers drew 0.3 to 1.7 MB each from the vessel: 8.2 times its
  net change, and 4.4 floors. We think that they found the primary late and pulled its log, but did not count by lane. A busy site now closes them after 4 s, and a hub that finds its ward late goes on calling it its ward.
- **A relay began the same job for ever.** When its source failed, the asks that waited for it went back to their queue, outlasted the job, and began it again. The
  seeded test of cuts found it at seed 0. They are now judged again in the same poll.
- **A withdrawn ask is answered with "lack"**, which was taken for the peer's word when a job came back to the same source.
- **A vessel took another far site for its hub**, which was no faster and had lost the primary.
- **An office that had only sent was taken to receive at 20 Mbit/s**, so nobody was three times faster than a vessel with 15 up.
- **Time spent backed up was counted when each wait ended**, and only for the log and content lanes. A near vessel whose saves went express was not measured in 40 s.

## Whose link is it?

The test of a near vessel with a narrow uplink still failed with three to five fleets on two loaded cores: 4 runs of 16, of which two ran out of time. In one of the others, the vessel had known its limit for a minute.
Then its hub took itself for slow for a moment, and the vessel dropped the limit at once, since a limit was cleared whenever its witness was slow, however much later.

| Change | Because |
|---|---|
| A *suspicion* and a *limit* are kept apart. The witness is heard once, after 10 s | The above. A later, lower suspicion that is dropped now leaves the limit as it was |
| A suspicion is no lower than the best of the last 6 s | Stalls were measured as 0 to 80 kbit/s, and any trickle then did twice as well |
| A flow under half of the opposite one does not count as backed up | Offices took the asks that waited for a choked vessel's acknowledgements for their limit: 26 to 200 kbit/s |
| A limit that is disproved takes an equal one in the other direction with it | A ward sends too little to clear its uplink when it comes into port |
| Limits come back if a link that seemed far is near again within a minute | With the rest in place, 1 run of 46 failed, at a load near 400: the vessel forgot a limit that it had had for 100 s. We infer that all its round trips had passed 400 ms, as the offices' did at the start of that run |

The best of the last 20 s would calm starved offices more, but 6 of 800 seeded fleets then ended with a vessel relaying, against none: a site that has become slow passed for an office for longer than its
partners' 10 s, and so gave each of them a limit. Ignoring what a starved node measures was not built, since the vessel would then never be found out. Offices that get under a twentieth of a core still change roles often.

## Figures

Single runs of `hawser-bench --seed 1 fleet --files 4000 --operations 12000`, lightly optimised, on a loaded machine. The floor is 32 s, so the ratios are harsh.

| Sites | Program | Load | Floors | Upload over net change | Idle, MB a day |
|---|---|---|---|---|---|
| 3 | Before | 130 | 1.45 | 1.75 | |
| 3 | Hubs, first version | 130 | 1.38 | 1.67 | |
| 20 | Before | 200 | 2.17 | 6.52 | |
| 20 | Hubs, first version | 130 | 1.95 | 2.91 | 4.9 |
| 20 | A steady hub | 700 | 4.42 | 8.22 | |

As landed, with `--seed 2 fleet --files 1500 --operations 6000 --mbit 1`, at loads of 100 to 500. The floor is 38 s. These builds also have the pipeline and the new
rule for fresh saves, so the gain is not that of hubs alone. The benchmark restarts every node first, so the vessel opens all 19 links before it closes 17.

| Sites | Program | Floors | Upload over net change | A vessel's peak, MB |
|---|---|---|---|---|
| 2 | Before | 1.36 | 1.63 | 233 |
| 2 | Hubs | 1.30 | 1.55 | 222 |
| 6, one office at 0.5 Mbit/s | Hubs | 1.35 | 1.84 | 272 |
| 20 | 7106f08 | 2.47 | 8.01 | 865 |
| 20 | Hubs | 1.79 | 2.34 | 365 |
| 20, six returning with 600 operations each, floor 36 s | Hubs | 1.85 | 3.0 to 4.5 | 295 |

Cutting off the hub, which was the primary, for 30 s cost 5.4 s of the downlink (six sites, 0.6 Mbit/s). An idle vessel cost 4.5 MB a day among 10 sites and 6.0 among 20,
each over about a minute. One run at load 490 gave 45.8, which we did not trace; late answers make links be dialled again.

## What is left

- The targets of 1.25 and 1.3 floors, and that for the upload, are not met at these floors. No run had a floor of 150 s, or 100 sites.
- Among 20 sites the vessel sent 0.45 MB on links that it then closed. A new gateway could knock instead, as one that knows its peers to be far does.
- Where the hub is not the primary, log and content come over two connections that are paced apart. The log could follow the hub.
- A vessel sends 1.1 to 1.7 MB beyond its change while it receives 6 MB. Asks and acknowledgements are the likely part, and were not counted apart.
- The log's fall-back is still pairwise, so hub and standby may both pull a vessel's entries while it finds the primary late.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

Each site measures its link in both directions by the traffic that it carries, and there is nothing to configure. A site is *slow* if it has
under 50 Mbit/s, and sites that are three times faster can carry it and its like. Until traffic shows otherwise, one that is 400 ms from all
others counts as slow. The leader's log says when a role changes.

- A slow site trades content with one office, its *hub*. In a fleet of up to 24 the primary takes two such sites, and the rest spread over the other offices.
  Its log goes to and from the primary, or through its hub while it cannot reach that. Other links then carry only what has not come within some seconds.
- In a fleet of over 24, the primary sends commits to eight offices, and each office passes them on to eight more and to its slow sites.
  A site whose *feeder* passes nothing on turns to the primary within eight seconds.
- In a fleet of five or more it keeps links only to its hub, a *standby*, the primary, and any site that its hub cannot reach. The others show
  as "no link needed". It opens them when it needs an old version that those lack. When it returns or restarts, it opens only the primary's and one more.
- When the hub stops answering, the standby takes over, and stays the hub for as long as the link is busy. With no office in reach, slow sites trade with each other.
- Among the offices, a fresh small save comes straight from its author, or its author's hub. Anything else goes to the primary first, and from
  there down a tree, or a chain if it has 4 MiB or more. An office that lacks it is passed over.

A slow link with a short round trip is found out in its first seconds of full use, and may relay until then. A new leader measures afresh.
