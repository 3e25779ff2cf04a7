# A restored site could log a save on a version that no log has
Status: fixed

**How it showed.** Seed 1900001136 of the simulator. The site dropped a draft that it had sealed before the restore, and went on showing the draft's version. The next save named that version, which no other site could know.
**Cause.** A change that must wait, for a lock or for another draft, leaves a file shown as it was. Dropping a draft counted as such a change.
**Fix.** Only versions that the log has can stay on show (`drop_draft`, `tree/src/local/doubt.rs`). One with the draft's bytes stands in for it: without that, seed 1900013647 hid a save.
**Test.** `a-dropped-draft-waits-behind-another.ron` failed before, and passes. `a-dropped-draft-is-the-log-of-an-incoming-database.ron` is the second seed.
**Cost.** None known.
