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

## Figures

Single runs of `hawser-bench --seed 1 fleet --files 4000 --operations 12000`, lightly optimised, on a loaded machine. The floor is 32 s, so the ratios are harsh.

| Sites | Program | Load | Floors | Upload over net change | Idle, MB a day |
|---|---|---|---|---|---|
| 3 | Before | 130 | 1.45 | 1.75 | |
| 3 | Hubs, first version | 130 | 1.38 | 1.67 | |
| 20 | Before | 200 | 2.17 | 6.52 | |
| 20 | Hubs, first version | 130 | 1.95 | 2.91 | 4.9 |
| 20 | A steady hub | 700 | 4.42 | 8.22 | |
