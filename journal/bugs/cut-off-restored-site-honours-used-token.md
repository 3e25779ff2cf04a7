# A restored site that can reach no other honours a used token
Status: open

**How it showed.** It was left by the fix of [restored-site-honours-used-token](restored-site-honours-used-token.md).
**Cause.** The use is only in the other sites' logs, and a restore looks like any restart.
**Fix.** None yet.
**Test.** `tests/defects/admitted/cut-off-restored-site-honours-used-token.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
