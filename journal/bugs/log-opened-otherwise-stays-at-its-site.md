# A log that was opened with O_TRUNC, or got O_APPEND later, stayed at its site
Status: tried and failed

**Found by** an independent test of a suspicion.

**How it showed.** Of three logs that got a line a second, only the one that was opened with plain `O_APPEND` reached the office.

**Cause.** The open's own truncation or creation made its handle a rewriter, or the writer of an export, for good.

**Tried, in 9a902eb7.** A handle that has only appended since then keeps a log, once 20 s have passed (`fs/src/open/progress.rs`). Until then it is a rewrite, and so is one that truncates after its open.

**Test.** The script of this name.

**Why it was undone.** A document that is written through `O_TRUNC | O_APPEND` for over 20 s cannot be told from a log. Other sites saw half of it under its name, against P10 and P52, which is worse than a log that is late.

**Fixed in part.** A new file that gets `O_APPEND` before its first write is a log, since it replaces nothing (`note_first_append`, tested in `crates/fs/tests/fs/finishing.rs`).
For a file that had bytes, P51 and P52 ask opposite things of the same calls.
