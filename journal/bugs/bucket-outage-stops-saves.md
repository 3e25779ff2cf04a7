# Reads that waited for a bucket took every thread, and saves stopped
Status: fixed

**How it showed.** While the bucket was down, five hundred reads of old files were begun and given up. Then no new file could be saved.

**Cause.** Each read waited inside the store, on one of the runtime's blocking threads, and could not be cancelled.

**Fix.** Reads, and answers to neighbours, use `Store::without_waiting`, which fails at once while the bucket is down. A read then waits without a
thread. An edit of an old file still holds one.

**Test.** `tests/defects/bytes/bucket-outage-stops-saves.sh` failed before, and passes now.

**Cost.** None known.
