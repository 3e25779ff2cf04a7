# A call that changed nothing renamed a file
Status: fixed

**How it showed.** Seed 1900025992 of the simulator. A name waited for a fork's bytes. Removing an attribute that the file did not have ended the wait.
**Cause.** An empty version had landed at that name. It counted as filling the name only once it was shown, and so at the next look.
**Fix.** `hold_back` looks again at what it is about to show.
**Test.** `an-empty-version-lands-at-a-name-that-waits.ron` failed before, and passes.
**Cost.** None known.
