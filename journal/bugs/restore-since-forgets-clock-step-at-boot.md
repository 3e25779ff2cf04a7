# At a boot the node forgets that its clock was put forward
Status: fixed

**How it showed.** A file was deleted, the clock was put a day ahead under the running node, and the machine was started again. `restore --since 1h` succeeded without the file. It is a part of K48.
**Cause.** `node/src/clock.rs` keeps each step by the time since boot, and so drops them all with the boot's id.
**Fix.** The file is synced, and at a boot its times are counted from the new one, as if the wall clock had run true meanwhile. Two kinds of witness can correct that.

- A restore asks the site's other nodes for the earliest date that their clocks have shown within the span, and takes the least. Each dates its own calls, so a neighbour whose clock is slow makes a restore bring back that much more.
- Each end of a new link says how long its machine has run (`wan/src/links/uptime.rs`), in a dozen bytes. Hearing the same boot of a peer before and after its own, a node knows how long it was off.
  For 20 s after such a start, a restore waits for that. Asking the peer for its date was not taken: a vessel with a slow clock would widen every restore.
- Only the leader has links, and another may lead after a boot. So a site's nodes pass these witnesses on, when there is a new one or a neighbour has come up.

At first a witness moved all that the node had noted, this boot's steps too. A clock that had been put right before the link came up then made `--since 1h` cover a day. Earlier boots' steps are now kept apart.

**Limit.** A witness must have run from before the node stopped until after it has started. A restore that is asked for before any is heard, and over 20 s after the start, believes the clock.
**Test.** `tests/defects/history/restore-since-forgets-clock-step-at-boot.sh`, `restore-since-ignores-neighbours-clock.sh`, `restore-since-ignores-other-sites-clock.sh` and `restore-since-ignores-former-leaders-witness.sh`, and four in `clock.rs`. They stand in for the boot by changing the id in the node's file.
