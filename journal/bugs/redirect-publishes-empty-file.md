# A crash or a backup in the middle of `command > file` published an empty file
Status: fixed

**How it showed.** `fleets::short_seeds_keep_every_promise` failed in CI at seed 1 with `WholeVersions`: a conflict copy was empty, after a site had been
restored from a busy backup. That seed fills the site's disks just before the backup, so a save is often held up half-way. It showed again in the first run
that we made of it, where the record names the save: a redirection. After a plain crash the empty version kept the name, at every site.

**Cause.** A shell empties the file, duplicates the descriptor and closes the first. The node took that close for the end of a save, and the site publishes
such a save if the node dies within the next second.

**Fix.** A close that leaves a file emptied is not the end of its rewrite while the opener, or a process that it started, has another descriptor for it (`fs/src/handles.rs`). The site
then keeps the last whole version, and makes no copy of an empty one. Never publishing an emptied file would have been simpler, but a crash just after
`truncate -s 0` had returned would then undo it.

**Test.** In `open_files`: `a_crash_does_not_publish_a_file_that_a_shell_has_emptied_for_a_command` and
`a_backup_of_a_file_that_a_shell_has_emptied_for_a_command_leaves_no_empty_copy` failed before, and pass now.
`a_file_that_was_emptied_and_closed_stays_empty_after_a_crash` passes with and without the fix.

**Cost.** Such a close lists the opener's descriptors in `/proc`, and `: > file` takes one more round of the site log. A node that may not read that list
behaves as before.
**Review.** An independent review tried `command > file &`, which held, and a parent that hands the descriptor to its child and closes its own, where
a crash still published an empty file. Descendants are now searched too: `nor_one_that_a_program_has_emptied_and_left_to_its_child` failed before that, and passes.
A child that has outlived the opener is not found, so for a second after the opener's end a crash still publishes the empty file.
