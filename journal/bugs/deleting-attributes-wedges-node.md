# Deleting files with large attributes on a full disk stopped the node
Status: fixed

**How it showed.** A user gave 600 files 128 KB of attributes each, filled a disk of 768 MB, and deleted or emptied them. After some 150 the node stopped applying its
log, and root could delete nothing.
**Cause.** Every change of a file writes its attributes again, and deleting and emptying never asked for room.
**Fix.** A change, save or delete of anything with over 4 KiB of attributes needs room for four copies of them, counting those admitted in the last 5 s
(`Site::admit_rewrite`). It may use the first quarter of the reserve. Entries from other sites are still counted only by their own size.
**Test.** `tests/defects/wrong-answers/deleting-attributes-wedges-node.sh` failed before and passes now.
**Cost.** Near a full disk such calls wait. Once a quarter of the reserve is gone they fail with `ENOSPC`, except for root, who gets one through every 5 s.

**Review.** An independent review only read it, and found that each call which rewrites a file asks. Root would take 50 minutes to delete the story's 600 files from a spent reserve.
