# A bad bit in a recent log entry stops a lone node after a power cut
Status: open

**How it showed.** It was left by the fix of [one-bad-bit-in-spent-log](one-bad-bit-in-spent-log.md).
**Cause.** The entry has no other copy, and no command starts the node from what came before it.
**Fix.** None yet.
**Test.** `tests/defects/admitted/damaged-unapplied-entry-stops-lone-node.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
