# The copy of an unseen version showed its owner bytes that were withheld from him
Status: fixed

**How it showed.** In the review of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md). An owner deleted a version that [was withheld from him](owner-reads-withheld-bytes.md), paused, and made the file anew. He could read the conflict copy.
**Cause.** The copy was closed to all but its owner, by a rule of its own.
**Fix.** It goes by the rule for all bytes that go on as another version (`kept_private` in `tree/src/guard.rs`).
**Test.** `tests/defects/access/unseen-version-comes-back-to-its-owner.sh` failed before and passes now.
**Cost.** If its directory has been opened up during the pause, such a copy may belong to whoever saved it, or to root.
**Review.** Run once with the file renamed before it is deleted, quickly and slowly. Its owner read no old bytes.
