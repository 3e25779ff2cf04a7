# A dropped overwrite leaves half a stream
Status: fixed

**Found by** the module's author, from reading. It is the same at 0ec16ca0.
**Cause.** Samba empties a stream at the open and sets it anew for each write, and each of those was a save.
**Fix.** Such a rewrite is [staged until its flush or close](../samba-module.md#streams).
**Test.** `tests/defects/samba/dropped-overwrite-leaves-half-a-stream.sh`.
