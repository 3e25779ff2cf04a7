# Where a backup goes, and pruning

Testers who worked from public reports about other backup programs found seven faults. Two lost data, since the job reported success for a backup on the node's own disk.

| Bug | Cure |
|---|---|
| `backup-to-absent-disk-fills-the-nodes-own` | Nothing is written beneath a known mount point on which nothing is mounted |
| `backup-to-remote-address-stays-on-the-node` | A relative path that reads as a host is refused, and a first backup names its whole path |
| `backup-over-slow-link-never-ends` | A backup's request has no deadline, only a limit of 120 s on silence |
| `backup-needs-the-right-to-delete` | Each note of progress has a new name. Removing them is tried, and may fail |
| `backup-cannot-use-locked-bucket` | Each put has `Content-MD5`, and an error repeats the server's message |
| `overlapping-backups-store-all-twice` | The node gives out one turn for each place |
| `mistyped-places-and-keys-name-no-cause` | A key may have a byte order mark. The other three get a message |

## The absent disk

1. **Begin a place only with `--new`.** It is exact, but breaks every first run of a documented command, and every rotation of disks.
2. **Refuse a new place on the data directory's file system.** The bare mount point is usually on the root file system, and the data on another.
3. **Remember mount points.** Taken. A mount point is known if `/etc/fstab` names it, or this node has backed up to it. A blank disk in the same place, and a place that was removed to free room, go on as before.

What is left: the very first backup of a node, to a disk that was to be mounted by hand. Nothing on the machine says that a disk belongs there.

## One run at a time

A lock in the place needs the right to delete, or a clock. A lock in the site's table would sit on the root for days. So the turn is the node's, and ends with the conversation.
Two nodes can still overlap. The later to end then fails and says why. It cannot simply take the next number, since what it shares may have been pruned meanwhile.

## Pruning

It deletes whole packs, and never rewrites one, because a record names others by where they lie. So a pack with one live record stays. How much that keeps was not measured.
Inventories only grow, so a note under `pruned/` tells the next run which packs are gone on purpose. 0.2.1 knows no such note, and would call a pruned place damaged when it adds to it. It can still read it.
The packs of a run that was broken off before its first note are in no inventory, and stay.

The unit's `mkdir -p -m 755` gave its mode only to the last folder (`service-closes-folders-above-the-mount`). It now sets the umask.
