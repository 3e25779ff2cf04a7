# A delivery waited at a node that had no majority
Status: fixed

**How it showed.** In the review of [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md). Another site could have taken the saves.
**Cause.** The receiver waited for its majority, and the sender five minutes for each such node.
**Fix.** A receiver that has had no majority for 5 s says so, at any point of a delivery, and the sender goes on to the next address (`wan/src/delivery.rs`).
**Test.** `tests/defects/recovery/delivery-waits-at-site-without-majority.sh` failed before, and passes now.
**Cost.** None.
