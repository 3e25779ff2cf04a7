# Records that a Windows program has unlocked leave the file when its connection drops
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** A program locked, wrote and unlocked two records, and another machine read them. The first lost its connection, and both survived only in a conflict copy.
**Cause.** A regression of fa2789c9. A first write at the start of the file passed for a rewrite, though the client's own unlock had saved all of it.
**Fix.** A client that has not emptied the file leaves half a save only if it has written since it last asked for one (`leaves_half` in `crates/fs/src/samba/departures.rs`).
**Test.** `tests/defects/clients/samba-client-that-leaves-loses-unlocked-records.sh`.
**Cost.** A client that overwrites half a file without emptying it, unlocks, and goes before its next write leaves that half under the name, as before fa2789c9. It cannot be told from one that writes records.
