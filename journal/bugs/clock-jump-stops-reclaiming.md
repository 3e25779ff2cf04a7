# A clock that was briefly ahead stopped the fleet from dropping history
Status: fixed

**How it showed.** One site's clock was a year ahead for some seconds.
**Cause.** A piece of the log with a time from next year blocked all behind it.
**Fix.** Marks in the future are passed over. See [One way back](../rejoining.md).
**Test.** `tests/defects/rejoining/clock-jump-stops-reclaiming.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `rejoining::neither_a_clock_that_was_ahead_nor_an_open_or_locked_file_holds_reclaiming_back`.
**Cost.** Stored rows and messages changed shape.
**Review.** Run: the primary a year ahead across a restart and then a year behind, a vessel 31 years ahead, and a handover while the clock was ahead. The log was
truncated again after each, and no save was lost.
