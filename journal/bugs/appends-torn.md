# One long append was cut in two by another node's
Status: fixed

**How it showed.** With `O_APPEND` and `O_DSYNC`, a `write` of 1 MiB, or a `writev` of 300 parts, had another node's record in its middle.
**Cause.** The kernel sends at most 256 pages or parts in a request, and each request was saved by itself.
**Fix.** The node reads the length of the whole call in `/proc` (`fs/src/appends.rs`). Until the rest has come, or for 5 s, no save of the file begins, whoever asks for it.
It cannot if it may not trace the caller, or if the write comes through `io_uring`.
**Test.** `tests/defects/saves/appends-torn.sh`, which failed before and passes now.
**Cost.** One read of `/proc` for each append of 256 bytes or more, on sites of several nodes. On a loaded machine a staged append of 1,000 bytes took 0.31 ms, and one of 100 bytes 0.035 ms.
**Review.** Run on three nodes: appends of 5 MiB while another thread synced and closed the file, `writev` with empty parts and with a thousand of one byte, and `O_APPEND` set by `fcntl`. Every record was whole.
