# A later `chmod 400` left a file writable for all
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** Kari's file has mode 600 and an old access list. At the office she makes it 666. Later, on the vessel, she makes it 400. It ends as 466, which neither order gives on one machine. In the control it has no list.
**Cause.** crates/model/src/mode_change.rs, `mode_for`: a change that takes only the owner's bits narrows nothing else.
**Fix.** Taking rights from the owner also leaves the group and others no more than was meant.
**Test.** `tests/defects/core/later-chmod-leaves-file-writable-for-all.sh`.
**Cost.** None.
