# A new file that was lost with its site left no record
Status: fixed

**How it showed.** A vessel's new survey was known ashore by name only. After the vessel's retirement it was dropped, and `hawser conflicts` said
nothing.
**Cause.** Records belonged to things that are shown, and nothing of this file was.
**Fix.** Its directory gets the record (`NoteLoss`), which is listed as `lost-save` under the file's path until somebody dismisses it.
**Test.** `tests/defects/admitted/lost-new-file-leaves-no-record.sh` failed before and passes now. Also `each_lost_new_file_has_a_record_of_its_own`.
**Cost.** The record version and the data format are raised. A directory kept at most 256 such records, and they went with it if it was removed (K53). [Missing versions](../missing-versions.md) have replaced them, and have neither limit.
**Review of the tests.** An independent review found the changed story in `sim/tests/all/saves.rs` as strict: it still asserts the exact tree and records.
