# An overwrite that is undone has still removed the streams
Status: fixed

**Found by** a tester of Samba's module. It is the same at 0ec16ca0.
**How it showed.** A client overwrote a drawing that had a stream, and lost its connection. The old bytes got the name back, with no stream.
**Cause.** From reading: Samba removes the streams at such an open, each as a change of its own, and only the bytes are put back.
**Fix.** Those removals are [staged until the flush or close](../samba-module.md#streams).
**Test.** `tests/defects/samba/dropped-overwrite-loses-streams.sh`.
