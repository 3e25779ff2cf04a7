# Copied project leaves neither version
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A project has 40 part folders, each with its model.stp. Ashore it is revised into a new folder, and the old one is deleted. The vessel hears of that before the new bytes have crossed. With four folders it keeps each old model until the new one lands. With 40 it has neither version of most.
**Harm.** Wrong answer. A vessel that sails then is without those models for the voyage.
**Cause, by reading.** The list of newcomers with one name is cut to four (PAGE_LENGTHS[0], crates/tree/src/local/revisions.rs:36 and :191), and each of those holds back eight deletes at most (MAX_WAITING, :26).
**Test.** `tests/defects/limits/copied-project-leaves-neither-version.sh`, which is expected to fail.
