# Another site's edit followed a drawing to its `.bak`, if the node was paused
Status: fixed

**How it showed.** A node was paused for 3 s between AutoCAD's two renames. A vessel's edit ended in `hull.bak` with no record.
**Cause.** The 2 s for which a name waits to be refilled ran on the leader's clock.
**Fix.** They also wait for [the node's own stopwatch](../stopwatch.md), since 11c8d10. Whenever they do run out, the edit no longer follows:
see [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md).
**Test.** `tests/defects/history/pause-in-a-save-sends-edit-to-backup.sh`, which was written to show it at 0e48e28, and holds now.
**Cost.** As there.
