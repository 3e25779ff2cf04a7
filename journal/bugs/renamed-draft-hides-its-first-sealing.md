# A restored site that renamed a draft left other sites without that file for a while
Status: fixed

**How it showed.** In the simulator's seed 1900028116. A site was restored from a busy backup, and a file in a draft was renamed before it had heard. Other sites showed those bytes under neither name until they had fetched them again.
**Cause.** The site [does to the version that comes back what was done to the draft](restored-site-copies-draft-that-it-overwrites.md), and took a rename for a delete.
**Fix.** It moves that version to the new name, where the two merge (`tree/src/local/overtaken.rs`).
**Test.** `crates/sim/tests/histories/a-draft-is-renamed-before-its-first-sealing-comes-back.ron` failed before, and passes now.
**Cost.** The data format has changed.
