# Many revisions leave neither version
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Ashore, a project's 400 drawings each get a revision (hull-17_v2.dwg beside hull-17_v1.dwg), and then `rm *_v1.dwg` clears the old ones. The vessel hears of all that before the new bytes have crossed. With 100 drawings it keeps each old one until its revision lands. With 400 it has neither version of 234.
**Harm.** Wrong answer. A vessel that sails then is without those drawings for the voyage.
**Cause, by reading.** A folder's list of newcomers is cut to 4 + 128 (PAGE_LENGTHS and put_page, crates/tree/src/local/revisions.rs:36 and :191).
**Test.** `tests/defects/limits/many-revisions-leave-neither-version.sh`, which is expected to fail.
