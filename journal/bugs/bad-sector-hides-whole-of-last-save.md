# One bad sector hides the whole of a recent save
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** fleet.md: if a save "is only partly damaged, that site goes on showing the rest of it". content.md: "A bad chunk costs only its own part of a file". P30, P116.
**How it showed.** A vessel saves a survey and shuts down, and one sector of the survey goes bad. Once the link is back the whole file is gone aboard, though all its other chunks are sound, and are nowhere else. `verify` says that every file is sound, and `site rescue` exits 0 without it. In the control 8 MB are saved after it.
**Cause.** even after a clean stop, crates/content/src/recover.rs takes a list beyond the index's checkpoint for unfinished if a chunk of it is bad. Its root then is not stored, and crates/site/src/bytes/missing.rs, `absent`, has the version lost instead of disowned.
**Fix.** See [the proof of bytes](../proof.md).
**Test.** `tests/defects/operator/bad-sector-hides-whole-of-last-save.sh`.
