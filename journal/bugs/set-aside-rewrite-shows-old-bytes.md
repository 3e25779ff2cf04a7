# Opening a folder showed bytes whose rewrite had been set aside
Status: fixed

**How it showed.** The audit's seed 4502 with `--sick` broke P26. A node was cut off during a `chmod` of a folder, and given up. The call took effect once it was back, and another user read the secret that had been written over. ffea39cb does the same in the story below.
**Cause.** Giving a node up sets its unfinished saves aside, and the old version has the name again. The writer lives on and has nothing left to save, and its node is not silent, so nothing concealed that version.
**Fix.** Setting a rewrite aside conceals the version that it had written over, if that is behind any barrier (`tree/src/local/hold.rs`).
**Test.** `tests/defects/access/set-aside-rewrite-shows-old-bytes.sh` failed before and passes now. The audit's own run was matched to it by its record and its conflict copy, and cannot be replayed.
**Cost.** If a crash interrupts the rewrite of a private file, and that is opened up later, others get `EACCES` until it has been saved again.
