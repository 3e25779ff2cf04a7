# One bad sector hides the whole of a recent save
Status: open

**Found by** an independent test of the operator's tools.
**Promise.** fleet.md: if a save "is only partly damaged, that site goes on showing the rest of it". content.md: "A bad chunk costs only its own part of a file". P30, P116.
**How it showed.** A vessel saves a survey and shuts down, and one sector of the survey goes bad. Once the link is back the whole file is gone aboard, though all its other chunks are sound, and are nowhere else. `verify` says that every file is sound, and `site rescue` exits 0 without it. In the control 8 MB are saved after it.
**Cause.** even after a clean stop, crates/content/src/recover.rs takes a list beyond the index's checkpoint for unfinished if a chunk of it is bad. Its root then is not stored, and crates/site/src/bytes/missing.rs, `absent`, has the version lost instead of disowned.
**Remedy.** Call `sync_index` at a clean stop, and when the store has been idle. The save was as exposed after 15 idle seconds, with a stop or a kill. A crash just after the save would remain: for that, give a list that the rows name the treatment of `Start::Nothing`. Note that `mirror-takes-lost-file-for-deleted` and `backup-fails-for-ever-after-lost-save` get their lost saves by way of this bug, as do the two new stories of the mirror. They must then damage the root instead.
**Attempt.** Only read, not built. The flusher in crates/content/src/flush.rs already indexes after 30 idle seconds, but not at a stop. Indexing there needs the stories above to be rewritten, for which there was no time.
**Test.** `tests/defects/operator/bad-sector-hides-whole-of-last-save.sh`.
