# A stream's flush and close save nothing while its workstation has a newer handle on it
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A client emptied a stream, wrote it, flushed and closed, with a second handle open for writing. After a kill of the node the old stream was back. The reverse holds too: closing the idle handle gives half a rewrite the name. This is a regression from 0.3.0.
**Cause.** From reading: `stage_stream` credits each change to the newest handle that the connection has on that stream, and `finish_streams` finishes only what is credited to the handle that is flushed or closed.
**Fix.** The module says through which handle each write to a stream comes.
**Test.** `tests/defects/desks/stream-saved-beside-second-handle-is-lost.sh`.
