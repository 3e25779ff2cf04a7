# Contained work that was unwinding lost its thread on a loaded machine
Status: fixed

**How it showed.** `work_is_never_stopped_while_it_is_outside` in `crates/contain` failed once: an overflow that should only unwind cost the thread.
**Cause.** Work that had been given up had 50 ms by the clock to unwind. A starved thread with 3 MB of frames needs longer, and was put to sleep half-way, with all that it held.
**Fix.** That time counts only while the work runs, as its patience does, and after an overflow it is as long as the patience. It ends at once if all the threads sleep.
**Test.** `work_that_is_slow_to_unwind_keeps_its_thread`.
**Cost.** If one thread overflows while another of the same work loops, the fault is reported later, by up to the patience.
