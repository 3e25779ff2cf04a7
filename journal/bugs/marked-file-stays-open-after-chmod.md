# A marked file stays readable after its file is made private
Status: fixed

**How it showed.** A tester ran `chmod 600` on a file that was still open, after a `hawser wait` had fetched it under the marked name. Another user could still read that. 0ec16ca0 has no second file.

**Cause.** `Edit::share` gives the marked file the attributes of the held one only along with new bytes.

**Test.** `tests/defects/access/marked-file-stays-open-after-chmod.sh`.

**Fix.** A change of a held file's rights is made to the marked file too, in the same call.
