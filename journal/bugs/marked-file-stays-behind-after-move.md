# A marked file stays behind when its file moves into a private folder
Status: fixed

**How it showed.** A tester saw it in the code, beside `marked-file-stays-open-after-chmod`. 0ec16ca0 has no second file.

**Cause.** The marked file is a second file. It follows the held one only when that is next shared, and goes when the hold ends.

**Fix.** Every edit of the tree ends by moving it to where the held file is (`move_shares_along`), so no kind of rename, exchange or return from a silence can leave it behind.
To remove it instead would take back what a `hawser wait` has delivered. A move that another site makes is masked by the draft, for both files, until the hold ends.

**Test.** `tests/defects/access/marked-file-stays-behind-after-move.sh`.
