# A save that replaces a lost one does not arrive
Status: fixed

**Found by** a tester.
**How it showed.** A vessel was rebuilt from its backup, and saved again the file whose version it had lost. That save did not reach the office for minutes, on an idle link.
**Cause.** Two. The save shared a job's key with the search for the missing version. That was found by reading, and mending it alone did not help. The restored site had also given the save the lost one's serial, and the line of fresh saves was keyed by serial and file, so each walk put the missing version in the save's place.
**Fix.** Missing versions have jobs of their own, and the line is keyed by version.
**Test.** `tests/defects/administrator/save-that-replaces-a-lost-one-does-not-arrive.sh`.
**Cost.** Nothing.
