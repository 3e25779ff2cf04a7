# A file whose conflict copy had been saved showed no conflict
Status: fixed

**Found by** the console's browser test.

**How it showed.** After a `same-name` conflict, the original had no badge once the copy had been fixed under its name.

**Cause.** Only copies that were forks of the same file, or still wanted the name, were looked for.

**Fix.** `View::has_conflict` asks for all copies of the name.

**Test.** The scene `deleted` of `tools/e2e/tests/browser.py`.

**Cost.** A few more seeks for the status of a file.
