# A log that is emptied twice on a full disk stops its daemon
Status: open

**Found by** a tester of 6b2d540e.
**How it showed.** A daemon ran as `daemon >log` over an earlier log. On a full disk its lines were refused, and the log was emptied twice, with no error. The earlier run's log came back, and the daemon's writes failed with `ENOSPC` even when there was room. Before 6b2d540e it went on.
**Cause.** From reading: the emptying of an empty file counts as another try at the refused save, and owes a write. Its release breaks the overwrite off, and with it the daemon's handle. That the first emptying was on purpose, and was finished, is forgotten.
**Fix.** None yet.
**Test.** `tests/defects/offices/log-emptied-twice-on-full-disk-stops-its-daemon.sh`.
