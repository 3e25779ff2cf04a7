# rsync deletes a file whose name has changed case
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** `bid.txt` became `Bid.txt` at the source. `rsync -a --delete-after` copied it in, found a `bid.txt` that the source lacked, and deleted it.
**Cause.** A regression of d2e5c36e, which gave the target of a rename the spelling of the file that it replaced.
**Fix.** That commit was undone, at the cost that [save-under-other-spelling-undoes-move](save-under-other-spelling-undoes-move.md) is open again.
**Test.** `tests/defects/clients/rsync-deletes-file-whose-case-changed.sh`.
