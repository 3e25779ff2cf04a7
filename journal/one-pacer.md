# One pacer for a site's link: tried, and not kept

## The problem

Each link has its own pace, so a site's links compete for its one queue. A vessel with 19 busy links once lost half of what it sent.

## Options

- **One pace for all links.** That is the row for one sender below, if the queue is at this site. At an office it is often at the far end, and one vessel would then slow every link. Not built.
- **Coupled paces.** Each of *n* senders begins at an *n*th of the first rate, and wants only the queue that their sum would. Commit da715079 has that in the pace's simulator, where *n* is given.

The share of packets that overflow, in the first 15 s and then in 200 more, with 1% loss and a buffer of one round trip:

| Link | Senders | Apart | Coupled | The link's use in the first 15 s, apart and coupled |
|---|---|---|---|---|
| 2 Mbit/s, 600 ms | 1 | 4%, 0% | | 90% |
| | 2 | 0%, 0% | 3%, 0% | 95%, 91% |
| | 4 | 2%, 1% | 1%, 0% | 98%, 91% |
| | 19 | 42%, 22% | 1%, 2% | 98%, 89% |
| 0.5 Mbit/s, 600 ms | 2 | 10%, 1% | 1%, 1% | 98%, 98% |
| | 4 | 28%, 0% | 1%, 0% | 98%, 98% |
| | 19 | 82%, 40% | 30%, 36% | 98%, 98% |
| 20 Mbit/s, 150 ms | 19 | 3%, 0% | 1%, 0% | 100%, 95% |

Later the link is full in every row. A sender that has 2 Mbit/s to itself and is taken for one of six uses 76% of it at first, not 90%. That is an office with six returning vessels.

## The choice

Coupling pays with many busy senders on a slow link. With [hubs](hubs.md) a vessel has one or two, where it gains nothing at 2 Mbit/s and costs half a second of each catch-up, and six vessels would lose two seconds.
Nor can a sender's pacer help when many offices send to one vessel. So the paces stay apart. If slow sites come to have many busy links again, couple them there alone.
