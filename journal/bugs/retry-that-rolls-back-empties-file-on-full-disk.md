# A second try that rolls back empties the file on a full disk
Status: fixed

**Found by** a tester of [the fix for a log that is emptied twice](log-emptied-twice-on-full-disk-stops-its-daemon.md), which brought it back. 0.3.0 has it too.
**How it showed.** An overwrite was refused half-way. The program opened the file again, closed its first descriptor, was refused again, and cut the file to 0. Its close succeeded, and the file was empty, with no copy.
**Cause.** From reading: `finish` marks all writers as `is_cut` when any handle that began afresh ends right after an emptying, even one that is not the emptier.
**Fix.** The state remembers which handle has emptied the file, and only that one's end counts. No tester has tried this. The exhaustive check missed it because its model has the same mistake: any program's end passes for a purpose. Two tries at tightening that accused lawful emptyings, so the sequence has a test of its own in `file_state/tests/refusals.rs`.
**Test.** `tests/defects/mended/retry-that-rolls-back-empties-file-on-full-disk.sh`.
