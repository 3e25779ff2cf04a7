# A write through an open stream covered another site's save
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** A program kept a stream open, another site's value arrived, and the program's next write replaced it. Nothing was listed.
**Cause.** A stream is an attribute, which changes in place. Every write counted as made by somebody who had seen the present value.
**Fix.** [Each handle remembers the value of its open](../samba-requests.md#a-streams-handle). Another becomes a copy at a write, and stays at a delete.
**Test.** `tests/defects/workstations/samba-stream-handle-covers-another-sites-save.sh`, and `streams-go-unseen-at-two-sites`.
**Cost.** A needless copy if the program has read the new value only in pieces.
