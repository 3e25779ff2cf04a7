# A restored site stopped showing its own save until a fork landed
Status: fixed

**How it showed.** Simulator seed 3500019575, `OwnSaves`. A site restored from an old backup showed a version that the fleet had forgotten, and
dropped it before its successor had arrived.
**Cause.** It was kept only while its *branch* showed nothing. But the successor had become a fork, and another site's version had landed on the
branch.
**Fix.** A forgotten version stays while any branch of its file is incoming and shows nothing (`awaits_successor` in `tree/src/frozen.rs`).
**Test.** `a-restored-site-shows-its-forgotten-save-until-the-fork-lands.ron` failed before and passes now.
**Cost.** Such a site shows the other forks of that file later.
