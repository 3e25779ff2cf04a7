# Names, and paths that are narrow, rationed or long

**Problem.** Ten scripts stopped replication on networks that the lab [did not have](lab-links.md). They had two roots. Names were looked up inside every time limit and never
remembered, so a vessel that restarted at sea did not start. And a handshake was taken as proof of an address, a transport and a packet size: behind an MTU of 1,280,
a save of 2 kB never arrived while `status` said "connected".

## What was chosen

The alternatives here were reasoned about. No measurements of them were kept.

| Question | Choice | Instead of |
|---|---|---|
| When to look a name up | In the background, with answers kept on disk (`net/src/names.rs`) | Longer limits, which would slow every failover and not help a restart at sea |
| Whom to believe | The address at which the node last proved itself, beside the name server's | The latest answer, which a harbour's portal forges |
| Where to listen, if the name is unknown or loopback | Everywhere, with a warning (`bind.rs`) | Refusing to start. The port admits nobody without a certificate or a token |
| Packet size | 1,200 bytes, then a probe for 1,350. A host's wide path is remembered for one link | A full search, which would gain 0.4% and cost kilobytes on each link |
| Whether a link works | By what it loses: a fifth, in three periods running, is a stall (`link/stall.rs`) | Its pulse, since small and rare packets pass where the rest do not |
| After a stall | Reopen once, then TCP, and QUIC again after 1 to 30 minutes (`link/choice.rs`) | TCP for good, which is [a third slower](pacing.md) on a fast satellite link |
| A round trip of up to 15 s | One unanswered attempt in four waits that long | All of them, which doubles the packets that an absent vessel costs |

A stall is often seen only by the end that cannot dial, so the code with which a link closes tells the other.

## Tried afterwards, by a second person

One run each, of a debug build at 4be6a3e, on a machine with a load of 80 to 290. The times show that a path works, and not how fast it could.

| Path | Outcome |
|---|---|
| 20 Mbit/s down and 32 kbit/s up, 600 ms | 10 MiB down in 26 s, 100 KiB up in 33 s |
| 100 Mbit/s falls to 32 kbit/s and 1.2 s | 150 KiB in 64 s, with one needless stall |
| The low-orbit profile | 130 MiB with no stall |
| A silent MTU of 576 | TCP, and 200 KiB after 31 s. After a cut it takes 25 s again, since an outage clears what was learnt |
| UDP blocked, and a round trip of 10 s | The first save arrives after 93 s |
| UDP blocked one way, under an open link | TCP, and 500 KiB after 7 s |
| A silent proxy at the address that last worked | The new address is found in 13 s |
| 2 Mbit/s, 600 ms, 12% loss each way | 2 MiB in 46 s and 42 s, with one stall |
| The same with 25% | 500 KiB in 60 s and 26 s. 7106f08 took 28 s and 20 s, its QUIC handshake having failed at once |
| A damaged `names` file | The node ran, but its log advised a restore or a new data directory. It is now passed over in silence |

`hawser-bench catch-up --size quick --seed 7`, under load: 30.6 s and 6.50 MB to the vessel, then 28.8 s and 6.42 MB, with a debug build, and 29.2 s and 6.43 MB with the release 7106f08.

## Random loss

A quarter of random loss counted as a stall. Excusing it would have made things worse: the pace took any loss over 8% for its own doing, and fell to its least.
So the stall, with its turn to TCP, was the only thing that saved such a link, and at 12% nothing did. The pace now learns what a link loses even when it is sent less than it has
delivered (`link/pace/loss.rs`). The share of the link that is used, in the pace's simulator, from 20 to 120 s, as the mean of six seeds:

| Loss | 5% | 8% | 12% | 25% |
|---|---|---|---|---|
| 2 Mbit/s, 600 ms: before; after | 1.00; 1.00 | 0.96; 0.97 | 0.26; 0.95 | 0.09; 0.94 |
| 20 Mbit/s, 600 ms | 1.00; 1.00 | 0.21; 0.69 | 0.03; 0.96 | 0.01; 0.99 |
| 20 Mbit/s, 150 ms | 1.00; 1.00 | 0.98; 0.99 | 0.11; 0.99 | 0.03; 0.90 |

- The first rule called a round trip calm at 90% of the delivered rate. At 12% the pace never fell that far at once, and learnt nothing (0.27).
- Remembering the delivered rate for 60 round trips flooded a link without a buffer after its rate had fallen: 54% overflowed. A loss over 35% now clears all that was learnt.
- All that held in the simulator, and on a real link 8 MiB still had not crossed 10 Mbit/s with 25% of loss after 180 s. QUIC reports a guess as the round trip with its first
  acknowledgement, so every link looked crowded ever after. With that left out it took 29 s, on a loaded machine (`heavy-loss-is-no-stall`).
- **The cost.** What other senders' overflow does to us looks ambient too. Nineteen senders on 2 Mbit/s overflowed 38%, against 10% before. Learning nothing while the round trip is
  long brings that to 22%. With a buffer of 0.3 round trips it is 41% against 23%. The link stays full, and four senders are as before.
- On a link with next to no buffer and heavy random loss, a quarter overflows, since only loss beyond chance can show the rate.

## A link that is only full

At 0.1 Mbit/s a new link's first window is many times what the path holds, and QUIC sends what is lost again at once. So over a fifth is lost for many periods, though the link is
as busy as it can be. It was reopened after 12 s, began the same way, and could end on TCP. That showed in both runs at a round trip of 20 ms, in two of three at 100 ms, and not at 600.

"Bytes arrive" cannot be the whole rule: a ration of five packets a second passes half as much as this link. But a full link has a queue, and a ration has none. So loss is now excused while
the round trip is at least twice its shortest and 250 ms longer, and 2,000 bytes a second get through (`full-slow-link-is-no-stall`). At 100 ms, none of four runs stalls.

## What is left

- At 0.1 Mbit/s and a round trip of 20 ms, a link was still reopened once, though it stayed on UDP. Probably its first window, which is larger on a short path, counts as swamping it.
- `narrowing-path-stops-link` failed once, at a load of 330: the office refused connections from just after the MTU fell to 1,280, so its node had probably ended. No log was kept,
  and 128 more runs of that part held. The cause is not known. These scripts now print both logs' ends when a file does not cross.
- A link that has little to carry, and loses over a fifth at random, can still pass for stalled.
- An address that takes connections and says nothing delays a name's other addresses by 8 s, since handshakes go one at a time.
- With UDP alone, joining, hails and deliveries do not work, and a link opens only to the primary or one other site.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Names

- Every node looks up all of the fleet's names in the background, and keeps the answers in the file `names` in its data directory.
  It asks again each hour, and every 8 s while it is trying to connect.
- All addresses of a name are tried side by side: the name server's latest, the one that last worked, and the one from which a
  neighbour last called. So a wrong answer from a harbour's portal does no harm, and a name that has moved is followed.
- A node listens on the address that its own name stands for, or last stood for. If `/etc/hosts` makes that loopback, although the name
  is not `localhost`, it asks the name server. Until it knows an address it listens on none, and raises [`not-listening`](../docs/operations.md#alarms).
  To rule that out, give `--listen` a number and `--advertise` the name.

### Links

A link finds its rate and its packet size by itself and follows them, so there is nothing to tune. Its time limits follow the round trip,
which must be under 15 s. It keeps a short queue, and gives way to traffic that builds a longer one. One that is shared or costs money [can be limited](../docs/network.md#a-metered-link).

Links run over UDP (QUIC). They keep their rate on a path that loses up to a quarter of its packets at random.
One that goes on losing half of what it sends, or a fifth while it carries little, has *stalled*, and is reopened. One that is only full has not. If the next stalls too, or
UDP is blocked, or the MTU is under 1,228 bytes (1,248 with IPv6), the link uses TCP, and the node logs a warning. UDP is tried again after
a minute, and then ever more rarely, down to twice an hour. TCP is a third slower on a fast satellite link, and far slower still unless
the kernel has BBR (`modprobe tcp_bbr`).

Above about 100 Mbit/s, raise `net.core.rmem_max` to 4 MB. `journal/pacing.md`, `journal/links.md` and `journal/bad-networks.md` have measurements.
