# Samba stream save goes with another sites delete
Status: tried and failed

**Found by** a tester, at a7fbd9a3.
**How it showed.** The vessel, which is cut off, saves its survey notes in a stream of a drawing, flushes and closes it. The office deletes the drawing. When they meet, the notes must be somewhere: an edit beats a delete, and a stream's value ends only by somebody who has seen it.
**Harm.** What a cut-off site has saved in a stream is in no file, no copy and no record.
**Cause, by reading.** A stream is an attribute, and `Action::SetAttrs` (crates/rules/src/apply.rs:253) neither revives a deleted file nor leaves a record. A delete that comes second covers it too, since it compares only versions of the bytes (`removal`, crates/rules/src/object.rs:454).
**Tried.** [Logging `Keep` with each value](delete-drops-another-sites-attribute.md) mended it, and is undone.
**Test.** `tests/defects/workstations/samba-stream-save-goes-with-another-sites-delete.sh`, which is expected to fail.
