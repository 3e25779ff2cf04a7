# A leader that could store no more bytes kept the lead, so no file came in
Status: fixed

**How it showed.** After one failed write to a pack, an office's leader stayed `leader`, and a vessel's file had not arrived 45 s later.

**Cause.** The content store refuses all writes after a failed flush. The leader handed over only for lack of free space.

**Fix.** It hands over for that too, and such a node no longer offers itself to another leader (`site/src/bytes/room.rs`).

**Test.** `tests/defects/nodes/leader-with-failed-flush-keeps-lead.sh` failed in one of two runs before, and passed in five of five now. It shows only if the error misses the site log.

**Cost.** None known. The node itself stores nothing until it is restarted, as before.
**Review.** An independent review read the change and found no fault. It ran no variants.
