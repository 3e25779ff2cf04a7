# Retiring a lost site is refused although nothing would leave with it
Status: fixed

**How it showed.** Found by the tester of [missing versions](../missing-versions.md).
**Cause.** The command refused whenever the primary lacked any old version, whoever had saved it and whoever held it.
**Fix.** It refuses only for a version that the site saved and that no site within reach holds. For a former primary, what retired sites saved counts too.
**Test.** `tests/defects/fleet/retiring-is-refused-with-nothing-to-lose.sh`.
**Cost.** A second pass through the tree when the site does not answer.
