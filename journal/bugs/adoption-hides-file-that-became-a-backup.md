# A site that adopted a state showed a file nowhere until its backup had landed
Status: fixed

**How it showed.** Seed 1900070777 of the simulator. Another site had saved the file and renamed it to a backup's name. Nothing was lost.
**Cause.** The old file stands in for such a backup only if one command brings both, and they were adopted in different slices.
**Fix.** Objects whose new states have the same bytes are adopted together (`staged_alike`, `replica/src/transfer/state.rs`).
**Test.** `a-file-and-its-backup-are-adopted-in-two-slices.ron` failed before, and passes.
**Cost.** One more look at an index for each file that is adopted. It was not measured.
