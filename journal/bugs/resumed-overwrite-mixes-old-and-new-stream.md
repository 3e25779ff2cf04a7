# A resumed overwrite keeps the old streams, and a write to one mixes both
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A client overwrote a drawing, lost its connection, and wrote the rest. It then wrote `NEW` to a stream that its overwrite had removed, and read `NEW notes`. No call failed. An overwrite with `FILE_WRITE_THROUGH` whose client goes also leaves the new bytes with the old streams. This is a regression from 0.3.0.
**Cause.** From reading: the staged removal goes with the dropped handle and leaves no note, and a resumption writes only the bytes again.
**Fix.** A staged removal has a note too. A resumption removes those streams again, and a write into one is refused until the client empties it or reads the old version. That costs an overwrite two rounds for each stream.
**Test.** `tests/defects/desks/resumed-overwrite-mixes-old-and-new-stream.sh`.
