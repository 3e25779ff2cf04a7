# The copy of a strayed edit made its author the one who had deleted it
Status: fixed

**How it showed.** In a review of [next-editor-replaces-edit-in-backup](next-editor-replaces-edit-in-backup.md), together with [unseen-delete-misnames-and-hides-copy](unseen-delete-misnames-and-hides-copy.md).
**Cause.** That copy is made in the name of the edit's author, and joined the draft that deleted the edit. All in a draft is logged as done by whoever changed it last.
**Fix.** A copy joins only a draft of the same user's (`is_deleted_in_draft`, `tree/src/local/unseen.rs`).
**Test.** `the_copy_of_a_strayed_edit_does_not_make_its_author_the_one_who_deleted_it`, in the simulator, failed before, and passes.
**Cost.** The author's site may show that edit nowhere, until it has landed the copy.
**Review.** Only the change was read, and nothing was run. No flaw was found.
