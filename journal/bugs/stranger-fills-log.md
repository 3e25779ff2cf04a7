# A stranger could fill a node's log
Status: fixed

**How it showed.** Each refused request to join was logged, and needs no token.
**Cause.** That message had no limit.
**Fix.** A message that keeps recurring is left out for a while.
**Test.** `tests/defects/wrong-answers/stranger-fills-log.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `trust::a_stranger_cannot_fill_the_log`. It now finds out the greeting's version, and demands that a request was refused.
**Cost.** None known.
**Review.** An independent review found the changed script as strict: every old demand remains.
