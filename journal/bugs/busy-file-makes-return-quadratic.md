# A busy file made a return quadratic

Status: fixed

**Found by** a tester: `tools/bench/stalls/busy-file-makes-return-quadratic.sh`. A script rewrote one file at two sites without reading it. The return took 2.7 s for 5,000 saves each, and 47 s for 30,000.

**Cause.** The vessel's first save leaves a record of unread work, on the office's branch. Replay took that for an edit of the branch, so none of the office's saves commuted, and each batch of them had the vessel's whole queue redone.
One `chmod` aboard did the same, and so did any change ashore that is no save.

**Fix.** Opening or closing a record commutes with a save, at any level. At level 6, a fold also skips the *tail* of a queue if that would come out as before (`replica/src/replay/tail.rs`). [The options](../bounded-replay.md).

**Test.** `tools/sim/tests/all/returns.rs` counts the rows that a return reads, for ten times the work.

**Cost.** The base of a file that has forked, or has more than eight tentative operations, holds one more copy of its state.
