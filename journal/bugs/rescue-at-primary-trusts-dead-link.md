# A rescue at the primary trusts a link that has just died
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** Within a second of a save behind a fresh cut, `site rescue` exited 0 without the file.

**Cause.** It took entries that had been sent for received, and the peer's last word for current.

**Fix.** The peer is asked afresh. Without its answer the list has all that it has not acknowledged. A rescue at another site asks the primary likewise.

**Test.** `tests/defects/members/rescue-at-primary-trusts-dead-link.sh`.

**Cost.** A few round trips, or 5 s on a dead link.
