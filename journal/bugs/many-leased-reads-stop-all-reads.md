# One user's thousand reads of a leased file stop every read on a node
Status: fixed

**How it showed.** In the review of [one-lease-stops-all-reads](one-lease-stops-all-reads.md). A user read a file of his own from 1,100 threads, under a write lease. Another user's read of another file had not returned after 15 s.
With 100 threads it returned. Nothing is lost. By reading, each wait ends with the lease, after 45 s at most, and he can repeat it.
**Cause.** Each such read holds one of the gate's 1,024 threads while the kernel opens the file for it. The gate learns whose read it is only after that.
**Fix.** A signal ends the wait for a lease, and no other wait of that call. So once 256 threads are taking reads, each further one sets a timer of 10 ms on itself (`fs/src/gate/reads.rs`).
With `O_NONBLOCK` among the gate's flags every read under a write lease would fail. To end the lease itself the gate would need its descriptor, which the holder may have closed. Neither was built.
**Test.** `tests/defects/nodes/many-leased-reads-stop-all-reads.sh` failed before and passes now. It used to wait until all 1,100 reads were held, and now counts the refused ones too.
**Cost.** Beyond those 256, a read under a write lease fails with `EPERM`.
