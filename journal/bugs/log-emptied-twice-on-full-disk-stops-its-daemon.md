# Emptying a log twice on a full disk stopped its daemon
Status: fixed

**Found by** a tester of [the fix for refused overwrites](second-refused-overwrite-empties-file.md), which caused it.
**How it showed.** The earlier run's log came back, and the daemon's writes failed even with room.
**Cause.** The second emptying counted as another try at the daemon's refused save, and its release broke the overwrite off.
**Fix.** Once an emptying has been finished with no refusal pending, the old bytes have gone on purpose. The writers that were open then pass on no debt.
**Test.** `tests/defects/offices/log-emptied-twice-on-full-disk-stops-its-daemon.sh`; `crates/file_state/tests/refusals.rs`.
**Cost.** None.
