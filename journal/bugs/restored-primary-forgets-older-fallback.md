# A version was called committed after a handover, though the new primary lacked it
Status: fixed

**How it showed.** A kept history of the simulator, with a few steps changed at random (`NeverEarly`). A primary that is handing over loses its disks, and with them a file's last two saves, of which it had called the first stored. The version before those stayed committed, and the heir never fetched it.
**Cause.** The primary named the older version that it holds as the fallback only if it took back its word on the newest. Here it took it back on the fallback.
**Fix.** It does so in both cases (`missing_of`, `tree/src/office.rs`).
**Test.** `a-restored-primary-lacks-the-fallback-as-it-hands-over.ron` failed before, and passes.
**Cost.** None.
**Review.** Only the change was read, and nothing was run. No flaw was found.
