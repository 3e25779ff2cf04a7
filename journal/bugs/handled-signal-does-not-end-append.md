# While a site lacks its majority, only a signal that kills ends a waiting append
Status: open

**Found by** an independent review of the fixes.
**How it showed.** A logger handles a signal, as every Python program does SIGINT. It appends while two nodes of three are down, and the signal does not end the call.
**Cause.** An append that ended with EINTR could be made twice (interrupted-append-is-made-twice), so only a signal that kills now ends one.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/handled-signal-does-not-end-append.sh`, which is expected to fail.
