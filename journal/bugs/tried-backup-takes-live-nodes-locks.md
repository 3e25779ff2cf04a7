# A copy of a node's disk that is started beside the live site passes for that node, and takes its locks
Status: fixed

**Found by** an independent test of the service.
**How it showed.** Last night's backup of one node of three is tried out on a spare machine, while all three run. The site takes the copy for the live node, and both serve, with no alarm anywhere. A program on the live node, which has had no fault, loses its lock: another node takes it, and the holder's save gets EIO. The copy's mount, which `hawser status` calls usable, answers with old or empty files after a save has returned. docs/operations.md says, of a node with a bucket, that a backup "can be tried out safely" on another machine, and does not say to cut it off. Elsewhere, about seeds, it says never to start a node from a copy of another's data.
**Cause,** by reading. From what was seen. The site knows a node by its id alone. A second process with that id passes for a restart, though the first still answers. `site-runs-twice` covers only whole sites.
**Fix.** Before it binds its port, a node that has neighbours asks who answers at the address that it last advertised, and refuses to start if that is itself. A copy that starts while the original is stopped or out of reach cannot be told from a node that has moved. Then [the earlier start stops](../old-disks.md#a-later-start-fences-an-earlier-one).
**Test.** `tests/defects/service/tried-backup-takes-live-nodes-locks.sh`.
**Cost.** One refused connection at each start, or up to a second if that address swallows packets.
