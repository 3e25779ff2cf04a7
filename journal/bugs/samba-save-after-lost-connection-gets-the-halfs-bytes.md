# A Samba client's next save gets the bytes of the half that it had abandoned
Status: fixed

**Found by** an independent test of the fixes. It breaks P39 and P52, and is a regression of db9cda50.
**How it showed.** A client loses its connection in a rewrite, and the old version gets the name back. The client returns, opens the file without emptying or reading it, and goes by the length that the open tells it.
- It writes 24 bytes over the 12 that the file has, and closes. The file has 40: the last 16 are the half's.
- It lengthens the file and adds to it. The file has the half, zeros, and the addition.
- It changes the first byte of a file that it had only emptied. The file has that byte alone.

The old version stays as a conflict copy. What the client saved is in no file as it meant it.
**Cause.** `goes_on_with` in `crates/fs/src/samba/resumptions.rs` takes a write at offset 0, and any new length, for the rest of the broken save. The memory of that save has no time limit.
**Remedy.** Resume only on a write at an offset above 0. A write at 0 or a change of length begins another save. A client that had only emptied the file, and resumes at 0, cannot be told from the third case.
**Test.** `tests/defects/clients/samba-save-after-lost-connection-gets-the-halfs-bytes.sh`.
**Fix.** None has been tried. The change stays, since before it every client that resumed a rewrite mixed two versions. The test advised keeping it only with that remedy.
