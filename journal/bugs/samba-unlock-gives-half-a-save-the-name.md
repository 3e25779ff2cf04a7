# Samba unlock gives half a save the name
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A Windows program empties a drawing and writes half of it. It gives up a lock on a range, as programs with compound files do in the middle of a save. Its node is then killed. It has closed and flushed nothing, so the last finished version must have the name.
**Harm.** Half a rewrite gets the drawing's name at every site, with no copy of the last finished version and no conflict.
**Cause, by reading.** `save_for_others` (crates/fs/src/locks/mod.rs:266) tells the state machine of every unlock as a `Close`, also for Samba's handles, whose real closes the module reports. `writing` (crates/file_state/src/lib.rs:226) then takes it for what may have been the last, and saves the half as `Fate::Sealed`.
**Test.** `tests/defects/workstations/samba-unlock-gives-half-a-save-the-name.sh`, which is expected to fail.
