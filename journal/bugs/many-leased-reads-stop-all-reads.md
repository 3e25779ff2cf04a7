# One user's thousand reads of a leased file stop every read on a node
Status: open

**How it showed.** In the review of [one-lease-stops-all-reads](one-lease-stops-all-reads.md). A user read a file of his own from 1,100 threads, under a write lease. Another user's read of another file had not returned after 15 s.
With 100 threads it returned. Nothing is lost. By reading, each wait ends with the lease, after 45 s at most, and he can repeat it.
**Cause.** Each such read holds one of the gate's 1,024 threads while the kernel opens the file for it. The gate learns whose read it is only after that.
**Fix.** None was tried: it was found too late. With `O_NONBLOCK` among the gate's flags no open would wait, but every read under a write lease would then fail. Or the gate could end the lease itself, for which it needs another capability.
**Test.** `tests/defects/nodes/many-leased-reads-stop-all-reads.sh`, which is expected to fail.
**Cost.** Set `fs.leases-enable` to 0 on the node's machine, or end that user's program.
