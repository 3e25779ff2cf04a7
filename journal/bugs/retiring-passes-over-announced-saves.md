# Retiring passes over saves that were only announced
Status: fixed

**Found by** a tester.
**How it showed.** `site retire` of a silent vessel succeeded without `--lose-history`, and its two newest saves were missing at once.
**Cause.** Only shown and past versions were counted as at risk.
**Fix.** Incoming versions count too, unless they are missing already, and the refusal names them.
**Test.** `tests/defects/between-sites/retiring-passes-over-announced-saves.sh`.
**Cost.** While any absent site has announced saves that nobody within reach has, no silent site is retired without the flag. It may have had the only other copy.
