# A failed join's message was garbled
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** An operator joins while the inviting node is down. The list of the addresses that were tried runs into the first line, with `\u000a` before each. In the control the node is up.
**Cause.** crates/hawser/src/escape.rs, `say_error`, takes every newline that no hint follows for a name's. `Error::InviterUnreachable` has its own.
**Fix.** It lists the addresses on one line.
**Test.** `tests/defects/operator/failed-join-prints-escaped-newlines.sh`.
**Cost.** None.
