# Samba dead overwriter undoes later save
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A workstation begins to overwrite a drawing, and its link fails. It comes back, overwrites the drawing from the start, flushes and closes. Only then does Samba notice that the first connection has gone. The second save must keep the name. This is what is left of samba-old-connection-undoes-later-save.
**Harm.** A whole, flushed and closed save loses its name to the version before it, whenever Samba notices that an earlier connection is dead.
**Cause, by reading.** `write` (crates/file_state/src/lib.rs:251) lets an emptying end earlier writers' part only if they have not emptied the file too. So the dead handle, none of whose bytes are left, still holds the file, and `abandon` (crates/fs/src/open/closing.rs:179) sets the later save aside as its half.
**Test.** `tests/defects/workstations/samba-dead-overwriter-undoes-later-save.sh`, which is expected to fail.
