# A lone node served without its last saves if the last file of its log was gone
Status: fixed

**How it showed.** In the review of [blank-sector-passes-for-torn-write](blank-sector-passes-for-torn-write.md). After a power cut the last segment was removed, as a check of the disk might. The node started, and none of its last ten saves could be read.
**Cause.** A log without its last segment is a sound, shorter log. The mirror mended only the segments that were there.
**Fix.** If the mirror has the next segment, and that begins where the log ends, a start makes the file again (`restore_file` in `sitelog/src/wal/mirror.rs`).
**Test.** `tests/defects/nodes/lost-segment-goes-unnoticed.sh` failed before and passes now.
**Cost.** A start reads the mirror once more.
