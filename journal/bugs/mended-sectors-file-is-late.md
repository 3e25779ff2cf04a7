# A file whose bad sector reads again can be missing just after the restart
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** As in bad-sector-stops-node. Once the sector can be read again, the file must be there as soon as the node serves. In one of three whole runs it was not.
**Cause,** by reading. Probably that its version had been declared missing, and is found again only after the gateway has started.
**Fix.** See [the proof of bytes](../proof.md).
**Test.** `tests/defects/nodes/mended-sectors-file-is-late.sh`.
