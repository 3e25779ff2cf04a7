# A stale editor that first syncs a flag in the header saves with no copy
Status: fixed

**Found by** an independent test of the fixes to saves.
**How it showed.** An editor read the header of another site's version, marked it dirty, synced, and wrote its stale drawing. There was no copy and no record.
**Cause.** The first save dropped the handle's count of what it had read.
**Fix.** The count stays until a save loses unread bytes.
**Test.** `tests/defects/saves/glance-and-synced-flag-pass-for-reading.sh`.
**Cost.** A program that patches unread bytes after a sync now leaves a record, as it does without the sync.
