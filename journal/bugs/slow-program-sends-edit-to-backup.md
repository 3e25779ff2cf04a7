# Another site's edit followed a drawing to its `.bak`, if the program was slow
Status: fixed

**How it showed.** A program took 6 s between its two renames. A vessel's edit ended in `hull.bak` with no record, and the next save deleted it.
**Cause.** After 2 s the first rename was sealed as a move, which other sites' edits follow. Only for a node that had stalled was it taken for half of a save.
**Fix.** A rename to a backup's name is never sealed as a move when its wait ends. It is a delete and a new file, so another site's edit stays under the real name.
No wait, however long, could tell a slow program from a person.
**Test.** `tests/defects/admitted/slow-program-sends-edit-to-backup.sh`, which failed before and passes now;
`saves::an_edit_never_follows_a_drawing_to_its_backup_however_slow_the_program_is` in `crates/sim`. `stalls::a_rename_waits_two_seconds_if_its_node_answers` had demanded the move.
**Cost.** After a person's `mv plan plan.old`, a concurrent edit brings `plan` back with a record instead of following, and the history stays under `plan`.
**Review of the tests.** An independent review found the changed test in `sim/tests/all/stalls.rs` as strict: any other rename is still held to being a move.
**Review.** An independent review found that a version which had arrived before a slow save, unseen, was [left only in the backup](slow-stale-editor-leaves-no-copy.md).
