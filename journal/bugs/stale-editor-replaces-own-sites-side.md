# A stale editor left no copy of its own site's side of a conflict, if that site had done more work
Status: fixed

**How it showed.** In a run of slow editors that recorded what each had renamed to its backup's name, and probably in the audit's seed 715. The editor had read another site's file.
That site removed it, not knowing of this site's file of the same name, which so got the name back. The editor's save replaced that, with no copy.
**Cause.** `is_rival` (`tree/src/local/stale.rs`) took this site's file for made after the removal if its Lamport time is higher. That is also so when the two were concurrent, and this site had logged more.
**Fix.** The comparison is gone. Entries do not say what their site had heard, so whatever has the name after another site removed the editor's file is kept as a copy.
**Test.** `tests/defects/audited/stale-editor-replaces-own-sites-side.sh` failed before, and passes now. Its control lacks only the other work.
**Cost.** A copy also where a colleague at the same site really made the file after that removal. The editor had not seen that one either.
**Review.** Run: the other site deleted its file, renamed it, or moved it to another directory, against five ways of saving. All 15 kept this site's file. An editor that saved twice after a plain
delete left no needless copy.
