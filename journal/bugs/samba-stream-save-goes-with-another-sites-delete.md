# Samba stream save goes with another sites delete
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** The vessel, which is cut off, saves its survey notes in a stream of a drawing, flushes and closes it. The office deletes the drawing. When they meet, the notes must be somewhere: an edit beats a delete, and a stream's value ends only by somebody who has seen it.
**Harm.** What a cut-off site has saved in a stream is in no file, no copy and no record.
**Cause, by reading.** A stream is an attribute, and `Action::SetAttrs` (crates/rules/src/apply.rs:253) neither revives a deleted file nor leaves a record. A delete that comes second covers it too, since it compares only versions of the bytes (`removal`, crates/rules/src/object.rs:454).
**Test.** `tests/defects/workstations/samba-stream-save-goes-with-another-sites-delete.sh`, which is expected to fail.
