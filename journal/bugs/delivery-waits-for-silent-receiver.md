# A delivery waits five minutes for a receiver that has fallen silent
Status: open

**How it showed.** In the review of [delivery-waits-at-site-without-majority](delivery-waits-at-site-without-majority.md). The node that was taking in the saves of superseded nodes was paused
or cut off midway, and another office that was up did not get them. They stay on the old disk meanwhile.
**Cause.** By reading: the sender waits 300 s for each message (`MESSAGE_LIMIT` in `net/src/delivery.rs`), so that a megabyte can cross the slowest link. Nothing tells it a silent receiver from a slow one.
**Fix.** None has been tried. A receiver could give a sign of life every few seconds.
**Test.** `tests/defects/recovery/delivery-waits-for-silent-receiver.sh`, which is expected to fail. It pauses the receiver, and waits 45 s. Now and then the file arrives all the same; why has not been traced.
**Cost.** None.
