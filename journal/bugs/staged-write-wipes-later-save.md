# A staged write or hole punch wipes another node's later save
Status: fixed

**How it showed.** An independent review of [earlier-truncation-wipes-later-saves](earlier-truncation-wipes-later-saves.md).
**Cause.** Staged ranges apply to the site's content at the moment of the save, and nothing compares them with what was saved there meanwhile.
**Fix.** A node notes which saved content each staged range was written over (`fs/src/overlaps.rs`). If the file has another by the time of the save, it compares the two in those ranges.
Where the stage would change a byte that was saved meanwhile, that version stays as a conflict copy. Neither write gives way, since the one that was saved later may have been made earlier.
A later save of the very bytes that were there before cannot be told from none. A database's files are left out, since its locks order their writes.
**Test.** `tests/defects/admitted/staged-write-wipes-later-save.sh` failed before, and passes. `overlaps::*` in `crates/fs/tests` were written with the fix.
**Review.** A store into a mapping [still did it](mapped-store-wipes-later-save.md).
**Cost.** A conflict copy within one site, where two nodes write the same bytes with no lock. Such a save reads its ranges of both versions. On a site of several nodes a write first catches up with
the site, so on a node that is cut off the first write to a file waits for 1 s.
**Second review.** Run: ten kinds of staged change against four kinds of save on another node, with three things done before the `fsync`. All kept the other's bytes but a store into a mapping:
see [mapped-store-wipes-later-save](mapped-store-wipes-later-save.md).
