# Two sites each deleted "the copy", and the file was gone
Status: fixed

**How it showed.** Two vessels disagreed on which of two tentative versions was the copy. Each deleted its copy, and no version and no record was
left.
**Cause.** A delete said nothing of the side that its author had kept, so the rules accepted both.
**Fix.** Deleting one side of a conflict now logs a `Keep` of the other: of the original, or else of all the copies. A `Keep` undoes a delete that
came first, and marks the branch against one that comes later. A deleter who has seen the mark says so with `Overrule`. Both sides stay, with a
`keep-delete` record each. We did not save the kept side again, as `hawser resolve` does: that would turn every edit made meanwhile into a new
conflict. The simulator excused this with "whoever could see a save may remove it"; it now also demands that the side which was kept last is there at
the end (`Ledger::check_chosen`).
**Test.** `tests/defects/history/deleting-the-copy-at-two-sites-deletes-the-file.sh` failed before and passes now. In `sim/tests/all/resolving.rs`:
`two_sites_that_each_delete_one_side_by_hand_each_keep_the_other`, `so_do_two_that_disagree_on_which_is_the_copy` and
`deleting_a_copy_is_no_conflict_with_the_same_choice_with_an_edit_or_with_a_later_delete`.
**Cost.** Three new operations, a new field of a branch and a new kind of conflict: record version 7, data format 13. Each unlink looks for pinned
copies, which is one short scan. For the 2 s that the delete is a draft, the kept file is in that draft too.
**Review of the tests.** An independent review read the change to the simulator's checks and reference: it adds a demand, and removes none.

**Review.** An independent review settled in eight more ways: three sites that each kept another of three sides, `mv` or `cp` over the
original, `resolve` against `rm`, a copy that was renamed before or after its original went, and `rm -r` at a third site. A version was left
each time, and all sites agreed.
