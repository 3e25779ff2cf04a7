# A node panicked as it was stopped
Status: fixed

**How it showed.** SIGTERM, while programs changed their locks or synced, ended in an abort.
**Cause.** The mount's threads outlived the runtime, and met its cancelled tasks. 11c8d10 mended one `expect`; a write after a cancelled save could still meet another.
**Fix.** The runtime is never shut down: the process ends with it running, so no task is cancelled.
**Test.** `tests/defects/locks/clean-stop-panics-at-unlock.sh`, which was written to show it at 0e48e28, held before this change too, and holds now. The second panic is too rare for a test.
**Cost.** None known.
**Review.** Run with `fsync`, byte-range locks, creates and renames as well, and SIGINT straight after SIGTERM. Eight stops were clean.
