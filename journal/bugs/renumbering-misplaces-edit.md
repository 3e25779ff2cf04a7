# Renumbering drawings put another site's edit on the wrong one
Status: fixed

**How it showed.** After `mv s2 s3; mv s1 s2`, an edit of the engine became a conflict copy of the hull.
**Cause.** Any file that took a name within 2 s of another's leaving counted as a version of it.
**Fix.** Only a new file does. See [which renames are saves](../identity.md).
**Test.** `tests/defects/wrong-answers/renumbering-misplaces-edit.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `renumbering::sheets_that_are_renumbered_stay_apart_and_a_slow_save_is_still_a_save`.
**Cost.** A new operation, `SetAside`. A program that waits over 2 s between its close and its rename makes a move.
**Review.** Run: 17 ways of renumbering, each against another site's edit and its rename (swaps, an exchange, by `.tmp` names or a subfolder, over two nodes, by two
users, while open, locked or just touched). No edit was lost, and each followed its drawing or left a record. A drawing that its creator has written in the last 2 s
counts as new however old it is, so renumbering it just then gives a conflict copy or a `change-replace` record at the wrong drawing. That is the documented rule. `cp` is
a save, so a rename follows the name.
