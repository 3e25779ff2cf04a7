# DOS attributes went with a drop, though their bytes stayed
Status: fixed

**Found by** a tester of [the fixes](../samba-requests.md) that had caused it. No release has it.
**How it showed.** A write-through overwrite kept the name after a drop, with the old attributes.
**Cause.** Staged attributes waited for the overwriting handle's flush or close, whichever handle had set them.
**Fix.** A write-through write saves them too, and so does a drop that sets nothing aside. The module names the handle, and another's change is saved at once.
**Test.** `tests/defects/offices/confirmed-dos-attributes-go-with-a-drop.sh`.
