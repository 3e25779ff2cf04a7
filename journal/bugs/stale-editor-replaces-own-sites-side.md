# A stale editor leaves no copy of its own site's side of a conflict, if that site had done more work
Status: open

**How it showed.** In a run of slow editors that recorded what each had renamed to its backup's name, and probably in the audit's seed 715. The editor had read another site's file.
That site removed it, not knowing of this site's file of the same name, which so got the name back. The editor's save replaced that, with no copy.
**Cause.** `is_rival` (`tree/src/local/stale.rs`) takes this site's file for made after the removal if its Lamport time is higher. That is also so when the two were concurrent, and this site had logged more.
**Fix.** None has been tried. Leaving that comparison out would keep the version, and make a needless copy where the file really was made later.
**Test.** `tests/defects/audited/stale-editor-replaces-own-sites-side.sh`, which is expected to fail. Its control lacks only the other work.
**Cost.** None.
