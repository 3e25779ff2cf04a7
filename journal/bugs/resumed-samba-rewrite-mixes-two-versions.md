# A rewrite that is resumed after a lost connection mixes two versions
Status: open

**Found by** an independent test of the mount's fixes.
**How it showed.** A client empties a file, writes a part, and loses its connection. It reconnects, writes the rest, and closes. The file then lacks the earlier writes.
**Cause.** A regression of fa2789c9: the part is set aside when its client goes, so the rest is written into the old version.
**Fix.** None has been tried. Undoing that commit would bring back [half a save under the name, with no copy](stopping-samba-publishes-half-a-save.md).
**Test.** `tests/defects/clients/resumed-samba-rewrite-mixes-two-versions.sh`, which is expected to fail.
