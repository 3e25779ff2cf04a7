# A restored site brings a deleted private file back into a folder that has been opened since
Status: fixed

**How it showed.** In the audit's seed 722, after a busy backup of superseded nodes was restored. The file's mode was 644, and only its folder had kept others out.
**Cause.** The site [seals a draft a second time](restored-site-repeats-unheard-draft.md). To the rules that is a new save, and whoever opens a directory opens what is in it.
**Fix.** It does not depend on finding the repeat out. Whatever a draft in doubt makes or moves is *confined* to the barriers that it was behind at the cold start (`tree/src/local/confine.rs`).
A call that opens it up at a site which has it lifts that. If a barrier falls in any other way, only its owner and root can open it.
**Test.** `tests/defects/audited/repeated-draft-opens-private-file.sh` failed before, and passes now. `privacy::what_a_restored_site_makes_again_*` in `crates/sim` looks at a third site while the restored one
is away, and has renames. `privacy::what_a_crash_has_caught_*` has the lifting.
**Cost.** One more operation and a field in each version, so both formats have changed. If a whole site crashes, and another opens up a directory before it has the files that the crash caught there, those
stay closed until they are saved again. Opening anything up reads the records of all confined files.
**Review.** Read, and run with the folder opened by an access list, a new group, a new owner, a move out of it, or at the other site, and with a deeper file, a new directory, an edited file and one that was moved in. The other user read nothing. Only the edited file was still there once the sites had met.
