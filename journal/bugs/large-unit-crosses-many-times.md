# Large unit crosses many times
Status: open

**Found by** a tester, at 804c73ba. It came with [the budgets](../budgets.md).
**How it showed.** A marked folder of 2.4 MB was saved ten times behind a paused link. At 2 Mbit/s, 12.6 MB crossed in 56 s. Before the stages it was 2.5 MB in 12 s.
**Harm.** Cost and delay on a metered link.
**Cause.** Each stage pins its replaced versions and has 30 s of its own, so nothing bounds the whole.
**Test.** `tests/defects/limits/large-unit-crosses-many-times.sh`, which is expected to fail.
