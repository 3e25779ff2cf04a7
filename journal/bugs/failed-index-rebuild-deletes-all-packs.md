# A rebuild of the content index that failed made the node delete all its packs
Status: fixed

**How it showed.** Found by a tester of the core. A few bytes of the index had rotted, and another program filled the disk. Once there was room again, every file of a lone node was gone.
**Cause.** The rebuild failed half-way and left part of an index under the real name. The next read opened that as if it were whole, and the sweep took all that it lacked for waste.
**Fix.** The old index is removed, and the new one made, under another name, and it gets the real name only once it is whole and durable (`content/src/recover.rs`). Until then reads fail, and each tries the rebuild again.
**Test.** `tests/defects/bytes/failed-index-rebuild-deletes-all-packs.sh` showed it before, and holds now. It first waited for table number 0, and now for any table, since the numbers begin at 1 after that second opening.
**Cost.** A new or rebuilt index is synced and opened once more. Not measured.
**Review.** By a tester, of the fix as it then was: Killed a lone node 24 times in mid-rebuild, and every file stayed whole. Its test is as strict as the original: only the wait for a table changed, it fails on the older build, and the new build's log shows that the rot is met and the rebuild fails on the full disk.
