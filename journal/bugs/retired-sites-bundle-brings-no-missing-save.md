# A bundle that comes after its vessel's retirement does not bring back a missing save
Status: fixed

**How it showed.** Found by the tester of [missing versions](../missing-versions.md).
**Cause.** `bundle apply` stopped at the first batch that a retired site had signed, and the bytes come after the batches.
**Fix.** It passes over such batches, and takes the bytes of missing versions alone. They are checked against this site's own log, so no signature is needed.
**Test.** `tests/defects/fleet/retired-sites-bundle-brings-no-missing-save.sh`.
**Cost.** The part is read to its end before it is reported as refused.
