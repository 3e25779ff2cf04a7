# On a busy machine a node did nothing for up to ten seconds
Status: fixed

**How it showed.** As `NoWaiting` in `fleets::short_seeds_keep_every_promise`. At d4c99df it broke in 9 of 9 seeds on 16 cores beside other fleets, and in 1 of 3 on 32 cores.
The records show one node answering almost nothing for 2 to 10 s, while its neighbours go on at full speed. A quarter of the processor time was idle meanwhile.

**Cause.** In those moments some 46 threads were queued on one processor, the same ones two seconds apart, on Linux 6.18. They were the kinds that call `sched_yield` before they
sleep: both ends of the channel to the thread that applies commands, and the store's readers. We did not find out why the kernel leaves them there.

**Fix.** The program's own `sched_yield` returns at once (`hawser/src/yielding.rs`), so those threads go to sleep and are woken like any other.

**Test.** `a_yield_does_not_reach_the_kernel` shows only that the function is replaced. The evidence for the cure is thin: we looked at nine nodes in each run. Each of two runs
without it had such stalls, and one run with the same function preloaded had none. No seed broke `NoWaiting` in the next two runs of `make test`.

**Cost.** A thread that spins for another no longer makes way for it, which may waste processor time on a machine with few cores. That is not measured.

**Review.** An independent review ran three nodes on a single core for 45 s, with saves, appends and a database. Nothing hung or was lost, and the slowest save took 0.19 s.
