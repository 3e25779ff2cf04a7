# The rescue at a retired site opened private files
Status: fixed

**How it showed.** The documented `tar` recipe left directories out, so the import made them root's and 0755.
**Cause.** `site unsent` lists only files.
**Fix.** `hawser site rescue` writes the archive, with the directories above each file and their rights.
**Test.** `tests/defects/wrong-answers/rescue-exposes-private-files.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `succession::a_retired_site_is_refused_and_waited_for_no_more_and_its_work_can_be_rescued`. It now follows the new recipe, and also demands that the owner can read the file.
**Cost.** A new command.
**Review.** An independent review found the changed script as strict: every old demand remains.
