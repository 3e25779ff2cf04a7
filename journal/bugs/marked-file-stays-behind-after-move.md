# A marked file stays behind when its file moves into a private folder
Status: open

**How it showed.** A tester saw it in the code, beside `marked-file-stays-open-after-chmod`. 0ec16ca0 has no second file.

**Cause.** The marked file is a second file. It follows the held one only when that is next shared, and goes when the hold ends.

**Test.** `tests/defects/access/marked-file-stays-behind-after-move.sh`.
