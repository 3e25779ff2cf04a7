# What the lab's links lacked

Ten faults that stop replication were found only outside the lab, which had numeric addresses, 1,500-byte packets and one steady rate. The targets in low orbit need a changing link too.

**One mechanism for change.** A link is a repeating list of steps that each packet looks up, and a steady link is one step. A thread that calls `reshape` would have
been shorter, but could not be tested under the fake clock. A drop-out is a step with 100% loss.

**Jitter keeps the order.** A random delay for each packet would reorder hundreds at 200 Mbit/s, which QUIC takes for loss, and which real links rarely do.
The price is that a full link runs near the top of its jitter. So the low-orbit profile draws a new base delay with each rate, and has only 10 ms of jitter. Its drop-outs of 50 to 250 ms are our estimate.

**The MTU is silent**, since a path that sends ICMP is the easy case.

**Names.** A `resolv.conf` for each machine needs a mount namespace, and the host could then not use the nodes' mounts. A preloaded `getaddrinfo` would not show the real resolver's time limits.
Instead each machine gives the addresses in the host's file to its own loopback device, where the lab answers. It follows the cuts, but adds no round trip.
A host whose resolver is reached through a Unix socket, as with `nss-resolve`, bypasses it.
