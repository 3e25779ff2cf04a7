# A rename to `.old` drops another site's `chmod`
Status: fixed

**Found by** a tester.
**How it showed.** A file was closed at sea and renamed to `salaries.old` ashore. Everybody could then read it.
**Cause.** Such a rename is a delete and a new file, and the `chmod` went to the deleted one.
**Fix.** The entry says which rights the renamer saw. Once the file has others, the primary cuts the backup down to those. See [the decision](../carried-versions.md).
**Test.** `tests/defects/between-sites/rename-to-old-drops-another-sites-chmod.sh`, and `tests/defects/between-sites/rename-to-old-drops-earlier-chmod.sh`.
**Cost.** One more operation for such a rename. A concurrent change of owner, group or list leaves the backup to its owner alone.
