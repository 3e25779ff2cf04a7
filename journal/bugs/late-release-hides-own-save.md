# A program was taken not to have seen its own save, if the release came late
Status: fixed

**How it showed.** `sites::a_rewrite_replaces_its_programs_conflict_copy_only_if_that_had_the_whole_of_it` left a needless third copy about once in 24 runs on overloaded cores.
Pauses of up to 2.6 s were tried at seven places in it. Only that between a close and its release failed it, at 300 ms and not at 30.
**Cause.** Two saves in one draft share an id. If the draft is sealed while the second is still held, the first keeps the id and the second gets a new one. The table of editors still had the old.
So after a conflict the program's next save did not replace its own copy.
**Fix.** When a release ends the hold, the save's editors are noted to have seen the new id, if that is this site's, has the same bytes, and they have seen nothing else since (`fs/src/open/held_save.rs`).
A program that saves again before that release may still leave the copy; that was not tried.
**Test.** `sites::a_program_knows_its_save_though_the_one_before_was_sealed_ahead_of_its_release` failed before, and passes now.
**Cost.** One more look at the file's row in such a release. It was not measured.
