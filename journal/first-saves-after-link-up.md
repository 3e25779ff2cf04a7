# Why the first saves after link-up waited

## The problem

`saves_after_link_up_pass_the_backlog_both_ways_through_a_third_site` timed out in about one whole run of four. And behind 150,000 entries, the slowest save from a vessel took 31 to 34 s.
We traced both with `HAWSER_LOG=hawser_wan=debug`, which names each fetch's class. All figures are from a loaded machine, one run each.

## The test

Of nine copies on two cores, three had their link reopened twice, and one of those failed. In a fourth, 38 saves came as backlog. There were three causes.

| Cause | Remedy |
|---|---|
| Express bytes ignored the link's pace. 128 KiB at once into 0.5 Mbit/s were mostly lost, so the link counted as stalled, was reopened, and ended on TCP | They keep the pace, but for one fragment, or 32 KiB after a lull: `net/src/link/turns.rs` |
| A burst with nothing to pass becomes backlog. A backlog that came in the same poll, had been given up with its link, or was still in the log, looked like nothing | All of those count |
| A link that reopened drew a new horizon, past the saves whose entries the old one had not delivered. This was found by reading | It keeps the old line, unless over 512 entries are new |

Then 40 of 40 passed, ten at a time on one to four cores, and no link stalled. So did 40 more after all but the last of the changes below.

None of the three needs [previews](previews.md), which have since gone. Unit tests make the last two happen at will, and fail at ffea39cb:
`a_burst_of_saves_passes_a_backlog_that_…` in `wan/src/fetch/tests/freshness.rs`, and `saves_stay_fresh_when_their_link_reopens_…` in `tools/sim/tests/all/bounds.rs`.

For the third we judged two other ways. Drawing no line below 512 entries has fewer states, but a short backlog of drawings would lose its order, and with that its bases.
Never moving a line while a backlog lasts would make hours of a firm's saves fresh at each return of a link that comes and goes.

## The benchmark

These figures are with previews.

| Cause | Remedy |
|---|---|
| Only content paid off the express lane's lead. Beside a long log none is sent, so fresh saves got 128 KiB every 2 s | The share is kept where fragments are written, against the log and content together, and needs no timer |
| A preview goes by its peer's name until its entry comes. A save was then taken from one line and charged to another, so no window closed, and 58 began at once | Lines go by the version's origin |
| Previews began 3 s after link-up, when the peer had answered | A distant peer that seems behind is taken to be |
| An ask waited for two express parcels of 64 KB that went its way, which was 1 to 3 s | A parcel is a 32nd of a second, or one file |
| The vessel's last hundred or two files get their entries after link-up, and some after the first save's. That save was then the oldest of a flood, and got no preview or became backlog | Saves are ordered by their versions' serials. The last eight of a sudden flood are previewed, which had seemed useless while the other causes hid it |

`hawser-bench --seed 1 freshness --situations return-behind-log --attributes --saves 30 --return-megabytes 15 --entries 150000`, on three or four cores. Seconds at the median, and for the slowest:

| | To the vessel | From it |
|---|---|---|
| Before, from [three runs](against-7106f08.md) | up to 12 for the slowest | 3.5 to 12, 31 to 34 |
| The test's remedies, and the first | 3.0, 6.0 | 3.4, 19.3 |
| All but the order | 2.5, 4.1 | 3.2, 71. The second slowest took 4.9 |
| And the order in lines | 2.4, 5.1 | 3.0, 7.6 |
| And among previews | 2.3, 4.3 | 3.0, 13.0. The second slowest took 8.8 |
| The same, as `work-behind-log` | 2.2, 5.5 | 2.9, 9.0 |
| The same, with a million entries and 100 saves | 2.1, 5.2 | 2.2, 15.5, and 9.9 at p99 |

Pacing cost little elsewhere. `catch-up --size quick` took 30.5 s against 29.8, side by side. A save on a quiet link took 0.59 s to an office and 1.34 s to a vessel at the median, as before.

## What is left

The end of a person's own flood, up to 2 MiB, is still fresh and keeps their window full. Their next save waits 2 to 3 s for that window, and a round trip more for each lost packet ahead of it.
So behind a million entries the vessel's first 30 saves took 5 to 10 s, and one 15.5.

In the run that took 13.0 s, the primary's fetches of the first saves took under 5 s, and the other office's up to 12. That hop is not traced.
The benchmark reshapes the offices' link just before, so its pace may have been far too low, which express bytes now feel.
