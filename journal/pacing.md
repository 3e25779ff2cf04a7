# Filling a long, lossy link

## The problem

Catch-up time is bytes over rate, so the link must be full: useful bytes at 90% or more of its rate, at 2 and at
20 Mbit/s, with a 600 ms round trip and 1% loss. The first version used TCP with the kernel's BBR, and got 85% and 65%.
It was worse at following a change: 30 s after the link went from 2 to 20 Mbit/s, it used a quarter of it.

## How it was measured

`cargo run --release -p hawser-net --example links` floods bare links through the lab's shaper. Figures are message bytes
over the link's IP rate, for 80 s after 20 s of warm-up, from one run each. The machine was shared and overloaded (a load
of 130 to 180 on 32 cores), so the two final runs had real-time priority. Bytes count when they are delivered in order,
which moves a figure by about one point either way. `--tcp` gives the BBR column.

Both designs are in the history. Commit edaefeb is the last whose links are TCP with BBR, and fae24ae replaced them with the
paced sender. BBR stays only as the fallback where UDP is blocked.

| Link | TCP with BBR | Paced, over QUIC |
|---|---|---|
| 2 Mbit/s, 600 ms, 1% | 87.3% | **95.2%** |
| 20 Mbit/s, 600 ms, 1% | 66.4% | **95.5%** |
| 20 Mbit/s, 600 ms, 3% | 57.1% | 95.2% |
| 20 Mbit/s, 150 ms, no loss | 93.9% | 95.6% |
| 2 Mbit/s, 600 ms, 1%, both ways at once | 83.7%, 80.8% | 94.7%, 94.0% |
| 20 Mbit/s, 600 ms, 1%, both ways at once | 59.5%, 57.4% | 94.4%, 91.0% |
| 2 Mbit/s, 600 ms, 1%, from 4 peers | 88.3% | 94.2% |
| 2 Mbit/s, 600 ms, 1%, both ways with 19 peers | 86.5%, 86.2% | 84.2%, 84.2% |
| 20 Mbit/s, 150 ms, both ways with 19 peers | 91.4%, 92.1% | 93.9%, 93.3% |
| The first 20 s at 2 and at 20 Mbit/s, connecting included | 68%, 39% | 83%, 75% |
| Each 10 s after a step from 2 to 20 Mbit/s | 12%, 18%, 24% | 44%, 105%, 95% |
| A small message behind a flood at 2 Mbit/s, p50 and p95 | 794 ms, 1,443 ms | 431 ms, 474 ms |
| Acknowledgements, as a part of the bytes sent at 2 Mbit/s | 3.7% | 0.6% |

The lab loses a packet before it reaches the receiver's link, so the inward figures do not pay for loss. Outward, the
ceiling is about one point lower.

The small message is slow over TCP because the fallback has one connection. With a second for small messages, as in the
first version, it took 311 and 433 ms.

Through real mounts, from a save until it can be read (`hawser-bench throughput`, a file worth 180 s, at a load of over
300), starting and landing count too: 91.7% and 91.1% at 2 Mbit/s, and 89.8% and 89.9% at 20, which just misses the target.

## What was tried

QUIC (quinn) supplies encryption, retransmission and a stream for each lane, and lets us replace its congestion control.
We tried three controllers. The second and third were first tried on a simulated link, which is now their unit test.
Its figures are parts of what the link could deliver, so 100% is perfect.

**1. A window from the delivery rate and the shortest round trip**, like BBR without its pauses. One way it was good in the
lab: 92.9% and 94.2%. Both ways at once it got 84.5% and 92.2% at 2 Mbit/s, and the simulator showed why: a round trip
includes the queue in the other direction, so each sender backs off for the other's sake. With deep buffers and four senders
each way, one direction fell to 43%.

**2. A window from one-way delay.** The receiver reports when a packet arrived, which gives this direction's queue alone.
I expected that to settle it. It did not: 82% and 81% both ways at 20 Mbit/s in the simulator. A window sends when
acknowledgements come, and they come in bunches from behind the other direction's data.

**3. A rate from one-way delay.** Chosen. The sender writes each fragment at its time, at the rate at which bytes are
arriving, corrected toward a queue of about a tenth of a round trip. Nothing depends on when reports come back. The
simulator gave 99.9% both ways. It also made an estimate of quinn's unsent bytes unnecessary.

## What went wrong on the way

- With both directions full at 20 Mbit/s, links were replaced 6 or 7 times in 80 s. Quinn sends nothing while its window is
  full, not even acknowledgements, so two blocked ends wait for each other. Its window is now always wider than what is in flight.
- With 19 senders on 2 Mbit/s, half of all packets overflowed the queue, where the simulator said a tenth. The simulator
  has no retransmissions, and ours were not counted against the pace. Now they are, and 1.8% overflow.
- Nineteen senders filled a deep buffer, six round trips of it. Each in turn gave up draining too soon, took the others'
  queue for the length of the path, and added its own. A drain now lasts for as long as the delay is falling.

## The last points

Through mounts, 20 Mbit/s stayed at 89.8%, and a flapping link cost up to 12.4% extra. We logged every message. Of 200.5 s, 189 were the
bytes. The rest came first: 4.4 s before anything was asked for, most of it the wait for a temporary file; 1.8 s down the file's lists; and 4 s
lost in finding the rate.

- **The lists now come during the wait.** At first that made it worse, at 88.6%: with only the first list in hand, the link ran dry twice
  while others queued behind chunks. Lists are now asked for 48 MB ahead.
- **A quicker climb was not kept.** Judging by the last two reports saved 0.7 s in the simulator, but overflowed the queue more, and no longer
  settled after a change of rate.
- **Sending stops 200 ms after the acknowledgements do.** A window of two round trips went on sending into a cut link for a whole one.
  A window that is always that tight was tried first, and used only 87% of a link with a small buffer.
- **A new link carries on at the old one's rate.** From half of it, each return climbed, overshot and overflowed.
- **A receiver that stalls no longer passes for a faster link.** Its reports come in a bunch, and we saw a sender go to three times the link's rate
  and then stand for 5 s. That this was the cause is inferred; a unit test shows that it can be.

`docs/performance.md` has the figures since.

## Limits

- Nineteen senders on 2 Mbit/s get 84%, a little less than BBR. Each has five packets in flight, so acknowledgements and
  reports weigh more.
- At each cut, what was in flight is lost, and so is what was held behind a lost packet or had made only part of a chunk.
- It gives way to traffic that fills the buffer, such as a large download with CUBIC. That was not measured.
- Loss above 8% is taken for overflow, so a link that bad is underused.
- It has met only the lab's links and the simulator's, never a real satellite.

## The cap

A site throttles what it sends. It cannot throttle what it receives, so it shares its cap among the peers that are
sending, and tells each its share. Capped at 1 Mbit/s, the wire carried 0.99 in and 1.00 out with one peer, and 1.05 and
1.02 with four. Through mounts, the busiest 10 s reached 1.08 inward.

## A link that becomes 200 times slower

The pace holds back only new bytes. Quinn sends lost ones again at once, so when a full link slumps, all that was in flight goes round and
round until the slow link has taken it. Closing quinn's window would stop that, but it is what once made two ends wait for each other.

So the link is replaced. After three round trips in a row that each lose over 100 packets and nine in ten, the sender closes it. The new one
has nothing in flight, and only what is still wanted is asked for again. `links -- slump`, one run each at a load of over 100, for the 40 s after the change:

| From 20 Mbit/s to | Sent, MB | | Link used | | Age of the newest small message, s | |
|---|---|---|---|---|---|---|
| | before | now | before | now | before | now |
| 0.1 Mbit/s, 600 ms | 70.5 | 12.5 | 46% | 85% | 39.9 | 0.7 |
| 0.1 Mbit/s, 50 ms | 18.4 | 7.0 | 33% | 98% | 13.5 | 0.4 |
| 0.5 Mbit/s, 600 ms | 50.5 | 10.6 | 72% | 85% | 3.8 | 0.7 |
| 2 Mbit/s, 600 ms: not replaced | 19.6 | 22.0 | 83% | 88% | 0.5 | 0.6 |
