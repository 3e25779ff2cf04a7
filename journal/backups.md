# Backups

## The problem

The only backup was a snapshot of a node's disk. Getting one file out of it meant starting a node that has the site's keys, and that then runs beside the real one.

## What to store

Only the last was built.

| Option | Verdict |
|---|---|
| The stores' files, as a seed has them | Compaction rewrites them, so an unchanged tree is stored again. Another node's files share nothing, and content in a bucket is left out |
| A tree of directories, as restic has | Cannot make a site again: it has no log, no history and no unsent work |
| **All rows in pages, and the blobs that they name** | The tree's own `View` reads the pages, so names, merged folders and conflict copies need no second implementation |

40 TB are 600 million blobs, and an index of those fits in no memory. So a reference says where its record lies, and a catalogue gives each object's contents. The price:
a blob is shared only within a run, with earlier versions of the same object, or as a whole file among the million largest. A copy that is then edited is stored again.

The command line writes, and the node only answers. The service's user may not write to a backup disk, and a node must not hang with one.

The node pins nothing, since a first backup takes days and a disk may fill meanwhile. If a shown file has gone by the time that it is asked for, the run is repeated on a later moment, twice at most.

"Unchanged" cannot mean equal rows, since each site acknowledges daily. It means the same digest, and only upkeep in the log since. The backup then names the last one's rows.

A rebuilt site keeps its rows of locks and open files. Releasing them before its first start would seal drafts under the old origin, which the fleet may have seen go further.

## Figures

A million files of 16 bytes on one node, with two cores of a loaded machine and a lightly optimised build. One run each.

| Command | Seconds | Its processor seconds | Stored | Memory |
|---|---|---|---|---|
| First `create` | 34 | 15 | 172 MB | 288 MB |
| Unchanged | 0.03 | 0.08 | A manifest | 20 MB |
| One file changed | 16 | 11 | 0.8 MB | 319 MB |
| `verify` | 4.6 | 4.4 | | 116 MB |
| `restore` of one file | 0.09 | 0.07 | | 23 MB |

An edit of 1 KB in a file of 12 MB, a copy of it and a move added 133 KB.

## What is left

- Thirty million files were not tried. An unchanged tree reads no row, but lists the packs: 1.2 million for 40 TB, which in a bucket is 1,200 requests.
- One change costs a pass over all rows, by the above some eight minutes at thirty million. The store would have to say which ranges it has written since.
- Nothing is pruned. A pack could go once no manifest leads to it, but none can be compacted without rewriting the references to it.
- An interrupted run begins its last file anew, however large.
- `age` brings about 100 crates, many of them for translating its messages. Writing the format by hand on `ring` would spare those, and be our own cryptography.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Backups

- It stores only the changed parts of files and of the metadata, and reads them back.
- If nobody has changed the tree, and the last backup has all its old versions, it reads none of it. Otherwise it reads all the site's metadata: [the journal](backups.md#figures) has figures.
- If it is interrupted or runs out of room, earlier backups stay good. The next run keeps most of the whole files that it had stored.
- A file that no node of the site can read, a save that it has lost before sending it, or an old version that is damaged there, is named and left out, and the command exits with 1. A [missing](../docs/runbooks/damage.md#missing-versions) version that somebody has since saved over is passed over.
- It refuses a directory whose disk is not mounted, if `/etc/fstab` names that disk or this node has backed up to it. If you have given the disk up, add `--no-disk`.
- A second run into one place waits for the first. If they are on two nodes, the later to end fails.
- `hawser status` and the metric `hawser_last_backup_timestamp_seconds` say how old the node's last whole backup is.

### Removing old backups

This removes all but the newest 30, and needs no node, so the key that may delete can stay on another machine. Without `--yes` it only says what would go.
Backups share packs of up to 32 MiB, and a pack goes once no backup uses any of it. It refuses if a backup that would stay is damaged, or if none of them has every file.
