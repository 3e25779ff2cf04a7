# A stop during a rebuild of the content index cost a damaged file all of its bytes
Status: fixed

**How it showed.** Found by a tester of the core. A file had one bad chunk, and the node was stopped while it made its index again. The next start dropped the whole file.
**Cause.** The half-made index was taken for one that a crash had cut back, which leaves out every list above an unreadable record.
**Fix.** That of [failed-index-rebuild-deletes-all-packs](failed-index-rebuild-deletes-all-packs.md): a half-made index never has the real name.
**Test.** `tests/defects/bytes/interrupted-index-rebuild-loses-whole-file.sh` showed it before, and holds now.
**Cost.** An interrupted rebuild begins again.
**Review.** By a tester, of the fix as it then was: Read the fix and ran the 24 kills in mid-rebuild, with sound packs only. Nothing broke.
