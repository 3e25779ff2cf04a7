# After a rename, the rest of a broken stream goes into the old one
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A client lost its connection while it overwrote a stream. The file was renamed, and the client wrote the rest under the new name. No call failed, and the stream had old and new bytes. This is a regression from 0.3.0.
**Cause.** From reading: the note of the broken rewrite is kept under the file's name, and does not follow it.
**Fix.** A stream's note is kept under the file's object, and not its name.
**Test.** `tests/defects/desks/rest-of-renamed-files-stream-goes-into-the-old.sh`.
