# A write-through overwrite loses its DOS attributes in a drop
Status: open

**Found by** a tester of 1aac4530.
**How it showed.** A client overwrote a file through a write-through handle, set its attributes and creation time, wrote it, and lost its connection. The new bytes kept the name, with the old attributes. Attributes that the client has set through a second handle, and closed, are lost in a drop too. Both held before 1aac4530.
**Cause.** From reading: `stage_flags` keeps them until the overwriting handle is flushed or closed, whichever of that client's handles has set them. A write-through write finishes the bytes without either.
**Fix.** None yet.
**Test.** `tests/defects/offices/confirmed-dos-attributes-go-with-a-drop.sh`.
