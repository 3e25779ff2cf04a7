# Shaping links in user space

**Problem.** Every catch-up figure depends on a link of 2 Mbit/s, 600 ms and 1% loss being just that. The kernel on our
test machine has no netem. A site's rate is shared by all its peers, while delay and loss belong to a pair.

**Options.** Only the last was built.

- netem with `tbf`: not available here, so it would need a fallback anyway, and then there are two shapers to trust.
- A TCP proxy: it ends each connection early, so the kernel never sees the loss or the round trip. Those are what
  decide how fast TCP goes.
- VDE's `wirefilter`: two more processes for each node, and a rate for each wire rather than for each site.
- A TUN device in each node's namespace, all read by one thread. About 300 lines. The rules are a state machine with
  no clock (`net/wan.rs`), so rate, queue and delay are tested exactly. It counts wire bytes as a side effect.

Traffic inside a site goes over a kernel bridge and never meets the thread. To cut two neighbours apart, the lab routes
one's packets for the other to the thread, which drops them. A blackhole route would be simpler, but it gives the
sender an error at once, and a real cut gives only silence.

**Staying accurate on a busy machine.** A packet's times are computed from when the step before was due, so waking late
costs no rate. Waking late still stretches the round trip, so the thread asks for real-time priority. Measured once
each, with the 60-machine topology, 25 UDP pings, and one BBR flow for 20 s on each of two other links. The machine was
shared with other builds.

| Shaper | 600 ms round trip: median, worst | TCP on 20 Mbit/s, 150 ms | TCP on 2 Mbit/s, 600 ms, 1% |
|---|---|---|---|
| Real-time, cores mostly idle | 600.8, 601.0 ms | 18.4 Mbit/s | 1.71 Mbit/s |
| Real-time, on 2 cores with 16 busy loops | 600.8, 601.0 ms | 18.4 Mbit/s | 1.75 Mbit/s |
| Ordinary priority, same 2 cores | 604.0, 616.0 ms | 18.4 Mbit/s | 1.72 Mbit/s |

A round trip inside a site took 0.07 ms. The 60 machines and their links came up in 0.5 s.

**Cleaning up.** Named namespaces outlive a crash and collide between labs, so these have no names: the lab holds them
as open files. Mounts and stray programs are removed by a janitor process that waits for a pipe to close. A normal exit
uses the same janitor, so the crash path runs in every test.

**A trap.** A child process closes its copies of its parent's files as it starts, and on a FUSE mount that close waits
for the node. A test with a file open on a site without a majority could then never restart a node. So the lab starts
everything from one thread with a private descriptor table.
