# After a lone node's power cut, a stale editor behind Samba leaves no copy
Status: fixed

**Found by** a review of [an earlier fix](samba-reconnect-forgets-stale-editor.md) (one case of K20).
**How it showed.** A laptop loaded a drawing, and the node lost power within half a minute. The laptop's save then replaced another site's version, and left only a record.
**Cause.** The file of what Samba's users have read was never synced.
**Fix.** Its thread syncs it after each write, at most ten times a second.
**Test.** `tests/defects/saves/power-cut-forgets-samba-editor.sh` failed before.
**Cost.** Those syncs. No read waits for one, so a cut within about a tenth of a second still leaves only the record.
