# Two Windows programs' records leave their file when both lose their connections
Status: open

**Found by** an independent test of the mount's fixes.
**How it showed.** Two clients each write a record of one file, with no lock or flush. One after the other loses its connection. The file then lacks the earlier writes.
**Cause.** A regression of fa2789c9: the second has no partner left, so all that both wrote is set aside as half a rewrite.
**Fix.** None has been tried. Undoing that commit would bring back [half a save under the name, with no copy](stopping-samba-publishes-half-a-save.md).
**Test.** `tests/defects/clients/departed-samba-writers-records-go-to-a-copy.sh`, which is expected to fail.
