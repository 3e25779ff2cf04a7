# Fetch waits for another folder's stage
Status: fixed

**Found by** a tester, at 804c73ba. It came with [the budgets](../budgets.md).
**How it showed.** While a stage of a large unit waited for a replaced version, `hawser fetch --timeout` failed on a readable file in another folder, and blamed the majority.
**Harm.** Hang, and a wrong answer.
**Cause.** `hurry` waits while `is_admitting`, which counts the deadlines of the whole site.
**Fix.** A fetch waits for stages only while an entry that changes its own path is held.
**Test.** `tests/defects/limits/fetch-waits-for-another-folders-stage.sh`.
