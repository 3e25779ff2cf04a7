# Disks applied as 3, 1, 2 ended in success without the file
Status: fixed

**Found by** the fix of `last-disk-out-of-order-succeeds`, which left it.

**How it showed.** The last run only said that the bundle goes on.

**Cause.** The first disk erased the note of early parts, so that a second try in the right order would meet no failure. After 3, 1, 2 nobody can know whether the third will be applied again.

**Fix.** The note stays until the part has been used. The node keeps a nameless copy of an early part, and applies that when its turn comes. With no copy it asks for the disk, and exits with 1.

**Test.** `tests/defects/commands/last-disk-first-succeeds-without-the-file.sh`.

**Cost.** The copies take up to a sixteenth of the free room, until they are used, another bundle is applied or the node stops. Without one, a second try in the right order exits with 1 at the disk before the early one.
