# Retiring a site deleted a committed drawing
Status: fixed

**How it showed.** A vessel kept its own side of a conflict and was lost before the bytes had left. At its retirement the drawing vanished, with no
record.
**Cause.** Only the lost version's own branch was searched for something to put back. The delete that had made room for it stood.
**Fix.** The entry that gives a version up also logs `Reinstate` for each file that its author deleted under one of its names, since the version that
is put back or since the branch began (`displaced_by` in `tree/src/abandon.rs`). Those come back with a `lost-save` record.
**Test.** `tests/defects/fleet/retiring-deletes-committed-file.sh` failed before and passes now. Also `what_gave_way_to_a_lost_save_comes_back` and
the two after it in `sim/tests/all/resolving.rs`.
**Cost.** A new operation, in record version 7. A copy that the lost site had deleted on purpose may come back. One that the fleet has forgotten by
then does not.
**Review.** Run with files in a folder that had been opened since. They came back, but readable by all: [old-version-comes-back-open](old-version-comes-back-open.md).
