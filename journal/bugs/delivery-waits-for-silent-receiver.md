# A delivery waited five minutes for a receiver that had fallen silent
Status: fixed

**How it showed.** In the review of [delivery-waits-at-site-without-majority](delivery-waits-at-site-without-majority.md). The node that was taking in the saves of superseded nodes was paused
or cut off midway, and another office that was up did not get them. They stayed on the old disk meanwhile.
**Cause.** The sender waited 300 s for each message, so that a megabyte can cross the slowest link. Nothing told it a silent receiver from a slow one.
**Fix.** The receiver sends an empty frame each second, whatever it is doing, and the sender listens also while it sends (`net/src/delivery.rs`). After 8 s of silence it tries the next node.
If none takes the delivery, it is twice as patient in the next round, up to the old 300 s, so a link that often stalls is still used.
**Test.** `tests/defects/recovery/delivery-waits-for-silent-receiver.sh` failed before, and passes now. The growing patience has no test.
**Cost.** Some 100 bytes a second during a delivery. After a stall of 8 s the sender starts again elsewhere. The formats have changed.
**Review.** Only the change was read, and nothing was run. No flaw was found.
**Review.** Run once each with the receiver cut off instead of paused, and with no fault on a link of 1 Mbit/s and 1.2 s. Both delivered. Loss and `--max-rate` were not tried.
