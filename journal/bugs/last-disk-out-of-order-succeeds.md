# Disks applied as 1, 3, 2 ended in success without the file
Status: fixed

**Found by** an independent test of suspected faults.

**How it showed.** The third disk failed, the second exited 0, and the file was not there.

**Cause.** A file that goes on to a later disk was taken to be in order, though that disk had been and gone.

**Fix.** The node notes the parts that needed something which had not come. Applying the part before one of them names it, once, and exits with 1.
Applying the first disk begins the bundle anew, so that a second try in the right order meets no failure. After 3, 1, 2 the command therefore only says that the bundle goes on.

**Test.** `tests/defects/suspected/last-disk-out-of-order-succeeds.sh`.

**Cost.** A small note in the data directory.
