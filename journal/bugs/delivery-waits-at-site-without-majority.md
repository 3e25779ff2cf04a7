# A delivery waited at a node that had no majority
Status: fixed

**How it showed.** In the review of [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md). Another site could have taken the saves.
**Cause.** The receiver waited for its majority, and the sender five minutes for each such node.
**Fix.** A receiver that has had no majority for 5 s says so, at any point of a delivery, and the sender goes on to the next address (`wan/src/delivery.rs`).
**Test.** `tests/defects/recovery/delivery-waits-at-site-without-majority.sh` failed before, and passes now.
**Cost.** None.
**Review.** Run with the majority killed in mid-delivery, and with the receiver's disks full: another office had the file in 25 s. With the receiving node itself paused or cut off in mid-delivery it had not after 100 s. By reading, the sender [gives that node up after five minutes](delivery-waits-for-silent-receiver.md).
