# A tag brings a deleted file back, readable
Status: fixed

**Found by** a tester of [the fix for attributes that went with a delete](delete-drops-another-sites-attribute.md), which caused it. Its author had foreseen it. 0.3.0 leaves the file deleted.
**How it showed.** A vessel deleted a secret in a closed folder, and opened the folder. The primary had meanwhile tagged the file. It came back, and anybody could read it.
**Cause.** `closing_of_kept` closes a file only if the `Keep` is committed after the delete. In the other order the delete fails, clears `concealed_by`, and nothing closes the file.
**Fix.** The change that caused it is undone.
**Test.** `tests/defects/mended/tag-brings-deleted-file-back-readable.sh`.
