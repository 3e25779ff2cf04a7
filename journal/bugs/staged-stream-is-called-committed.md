# Status calls a file committed while its stream is being overwritten
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A vessel that was cut off showed a stream's new text, which was on no disk, and called the file `committed`. This is a regression from 0.3.0.
**Cause.** From reading: staged streams are in a table of their own, which status does not ask.
**Fix.** Status and `user.hawser.state` count staged streams and DOS attributes as unsaved.
**Test.** `tests/defects/desks/staged-stream-is-called-committed.sh`.
