# On a full disk, another node's rename put half a temporary file over a whole one
Status: fixed

**Found by** reading the code.
**How it showed.** A program synced a header and wrote a body, which its full disk refused. A rename on another node made the header the drawing.
**Cause.** That node heeded a refusal only from a node that held the file, and the sync had ended the hold.
**Fix.** A node that cannot save for another's rename holds the file again. The rename then waits, and fails with `EBUSY` after 40 s.
**Test.** `tests/defects/clients/other-node-renames-refused-temporary.sh`.
**Cost.** If those writes are thrown away, the file may get a version with the same bytes.
