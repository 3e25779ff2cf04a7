# Noticing a link come and go, cheaply

## The problem

A link that returns must be in use within 5 s. An idle vessel in a fleet of 20 may spend 20 MB a day, which is 12 bytes a
second for each peer. Pinging each peer every 3 s would meet the first need and miss the second several times over. So would
dialling each absent site every second.

Leaving it to the transport does not work either. After an outage, TCP and QUIC both wait for about as long as the outage
lasted before they try again.

## What we do

**Anything sent must draw an answer.** After 3 s without one a replacement is dialled, and the old link is kept if it
recovers first. After 5 s it is closed.

**The first doubt about the primary is acted on.** If a message to it is unacknowledged after a round trip and a half,
the site starts to offer its entries to the others directly. A false alarm costs a few status messages. With the
primary cut off just before the first of 40 saves, another office could read them within 0.87 s (p95; 1.11 s at worst).

**One fast ping stands for all.** When a vessel loses one link it has usually lost them all. So only the link to the
primary is pinged every 3 s, and the rest every 25 s, which also keeps a NAT's mapping. If nobody is heard for 4.5 s, all
are pinged.

**The site that is cut off does the dialling.** Its attempts are free while its link is down, and it may be the only one
that can dial. The others try less and less often, down to once in two minutes. Everybody keeps trying the primary.

**An attempt starts with a TCP SYN**, at 60 bytes, not with a QUIC handshake at over 1,200. It also tells a blocked UDP
port from an absent site.

## Figures

From `cargo run --release -p hawser-net --example links -- return idle`, at 2 Mbit/s, 600 ms and 1% loss, on an overloaded
machine with real-time priority. One run each.

| Cut of | 1 s | 2.5 s | 4 s | 6.3 s | 12.6 s | 40.9 s |
|---|---|---|---|---|---|---|
| In use again after, lightly loaded | 1.1 s | 1.1 s | 1.3 s | 2.7 s | 2.5 s | 2.3 s |
| The same, flooded both ways | 0.9 s | 1.1 s | 1.1 s | 3.5 s | 2.4 s | 2.3 s |
| The same, flooded, over the TCP fallback | 6.6 s | 3.8 s | 5.1 s | 4.9 s | 4.5 s | 3.9 s |

| Idle, scaled from 100 s | 1 peer | 19 peers |
|---|---|---|
| Bytes a day, both ways | 5.3 MB | 11.2 MB |
| The same over the TCP fallback, before the primary's link had its own ping | 11.8 MB | 19.0 MB |
| Connecting, with both ends dialling at once | 13 kB | 239 kB |

## Wrong guesses

- A silent link was at first kept for 20 s, on the view that keeping it cost nothing once a replacement was being dialled.
  But anti-entropy and the fetcher go on counting on a link while it exists. Two sites that had lost the primary traded
  nothing for 19.7 s.
- The first idle figure for 19 peers was 94 MB a day. The benchmark had given each peer a link to the vessel only, so each
  used that for its fast ping. A fleet in which many sites can reach only one vessel would really cost that.

## Reconnecting to a whole fleet

A vessel that returned to 19 sites spent 242 kB on handshakes, against a target of 50. Cheaper handshakes cannot do it: that leaves
2.6 kB each, and QUIC pads the first packet in each direction to 1,200 bytes. So most links have to wait.

While little happens, the primary's link carries everything. A vessel now reopens that one and one standby, which covers the seconds
after the primary is lost. It opens the rest once it has been 5 s without the primary, or has a megabyte to send or fetch, which is when
relaying starts to matter. Links with a short round trip, and those of a fleet of up to four, are always opened.

An end that needs a link may be unable to dial. So the other still connects every two minutes, and asks with one byte. That took
`hawser-bench idle` from 242 kB to 45.

At first `status` called a site that had been knocked on `connected`, which could be two minutes out of date. Knocking more often
would spend the idle budget. It now says `connected` only of an open link, and of the others what it knows: that they answered when last tried.

## Left open

A gateway that has just started knows no round trips, and opens every link. A busy vessel still pays the 242 kB.
