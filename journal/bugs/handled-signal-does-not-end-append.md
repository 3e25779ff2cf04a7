# While a site lacked its majority, only a signal that kills ended a waiting append
Status: fixed

**Found by** an independent review of the fixes.
**How it showed.** A logger handles a signal, as every Python program does SIGINT. It appended while two nodes of three were down, and the signal did not end the call.
**Cause.** An append that ended with `EINTR` [could be made twice](interrupted-append-is-made-twice.md), since it was staged before it waited.
**Fix.** It now waits first: for a save that is under way, and for the majority if it syncs. A signal ends that wait, and nothing has been written.
An append that is being saved when the site falls silent still waits, since nobody knows whether the site has it. To answer `EINTR` and swallow the next equal record would misplace a record that only looks the same.
**Test.** `tests/defects/clients/handled-signal-does-not-end-append.sh`.
**Cost.** An append with `O_SYNC` or `O_DSYNC` takes one more round trip on a site of several nodes.
