# At a restored site, a file that was renamed over another was missing until a third's bytes arrived
Status: fixed

**How it showed.** Simulator seed 8100000818, `OwnSaves`: one of 6,000. Another site had kept this one's conflict copy. Here the copy went, and the name still had the old version. Nothing was lost.
**Cause.** A file that shows a forgotten version is frozen until its later ones land, which also hid the bytes that had been renamed over it. Their old file is kept in sight for every other cause of freezing, but was not for this one.
**Fix.** It now is (`tree/src/frozen.rs`).
**Test.** `a-file-renamed-over-a-forgotten-one-stays.ron` in `crates/sim/tests/histories` failed before, and passes now.
**Cost.** None.
