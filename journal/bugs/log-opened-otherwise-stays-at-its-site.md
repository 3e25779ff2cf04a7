# A log that was opened with O_TRUNC, or got O_APPEND later, stayed at its site
Status: fixed

**Found by** an independent test of a suspicion.

**How it showed.** Of three logs that got a line a second, only the one that was opened with plain `O_APPEND` reached the office.

**Cause.** The open's own truncation or creation made its handle a rewriter, or the writer of an export, for good.

**Fix.** A handle that has only appended since then keeps a log, once 20 s have passed (`fs/src/open/progress.rs`). Until then it is a rewrite, and so is one that truncates after its open.

**Test.** The script of this name.

**Cost.** A document that is written through `O_TRUNC | O_APPEND` for over 20 s cannot be told from a log. Other sites see it grow, as `unfinished`.
