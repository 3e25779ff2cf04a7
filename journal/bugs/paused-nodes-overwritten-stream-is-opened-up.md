# A stream that a paused node's client is overwriting is opened up with its file
Status: open

**Found by** reading, and reproduced by a tester of [the mend for nodes that answer](overwritten-stream-is-opened-up-with-its-file.md).
**Cause.** Only the client's node knows of the overwrite, so a `chmod` that it does not hear of leaves the old stream.
**Remedy.** Tell the site, as `announce_overwrite` does for a file's bytes.
**Test.** `tests/defects/access/paused-nodes-overwritten-stream-is-opened-up.sh`, which is expected to fail.
