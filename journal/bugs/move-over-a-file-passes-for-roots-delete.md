# A move over a file passed for root's delete
Status: fixed

**How it showed.** Carol moved a log that root was writing over Alice's drawing. The history said that root had deleted that, and a full disk gave it up.
**Cause.** An entry has one user, and the removal shared a draft with root's save.
**Fix.** The draft is sealed before a removal and another user's change would meet in it. See [History is not free space](../history-guarantee.md).
**Test.** `tests/defects/history/move-over-a-file-passes-for-roots-delete.sh`
