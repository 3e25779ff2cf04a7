# The promise checker called a version lost that a successful `close` had replaced
Status: fixed

**How it showed.** Twice in eight runs of seed 1 of `fleets::short_seeds_keep_every_promise`, as `NoLostSave`. A full disk refused an `fsync`, and there was room
again a moment later. The new version was saved, and ended as a conflict copy because another site had edited the file too.

**Cause.** The mistake was the checker's. Its client dropped the file after a refused `fsync`, and did not record what that `close` returned. It guessed from the
final tree instead, and took a version under a conflict name for one that had not been saved.

**Fix.** The client records the result. If the `close` succeeds, that is a save: it may replace its parent, and must now survive like any other. If it fails, the
save must have replaced nothing, where before it was excused whenever its version was seen. The system calls are the same as before.

**Test.** `users::what_a_close_saves_after_a_refused_fsync_may_end_as_a_conflict_copy`. The two invented histories that were there pass unchanged.

**Cost.** None.

**Review of the tests.** An independent review found the changed check as strict: a save that the `close` confirms must now survive, and one that it refuses excuses nothing.
