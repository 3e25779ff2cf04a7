# A lone node takes a blank sector at the end of its log for a write that was cut short
Status: tried and failed

**How it showed.** It had been suspected from reading. After a power cut straight after a save, the last sector of the site log was zeroed, and 19 of 20 saves were left. After a kill or a stop,
or a power cut two seconds later, all 20 were, because the metadata had them.
**Cause.** The disk is then byte for byte what a power cut during that sync would have left, and the node must start from that.
**Fix.** None is possible from what is on the disk. It would take a second copy of each frame, synced in another place, before a lone node confirms a save. A site of three nodes has those copies.
**Test.** `tests/defects/nodes/blank-sector-passes-for-torn-write.sh`, which is expected to fail.
**Cost.** None.
