# Room is granted at the write

## The problem

A write was admitted by the free space of its own node, and nothing was reserved. Its save could then be refused: by a majority, or because something else had
taken the room. The program had gone on by then, and Windows tells no program of a failed close. So refused writes were thrown away, or kept in memory under a lock
of their own, and renames guessed from names such as `log.1` whether a file was whole without them. A review of the bug records traced 30 bugs to this.

## Options

None of the others was built, and nothing was timed.

| Option | Why not, or why |
|---|---|
| Ask the neighbours at each write | A round trip for every write, and the answer is stale at once. Samba's writes had this as a hint |
| Never refuse a save, and reserve nothing | No loss, but a full disk would hang every writer, and none would hear of it |
| Grants as rows in the site log | A round of the log for each top-up, and a row cannot keep another program off a disk |
| Grants as counts only | Another program takes the blocks all the same |
| **Grants between nodes, in allocated files, and a save that waits if one is gone** | Taken |

## The design

- **The sums** (`site/src/bytes/ledger.rs`) are two totals that only grow, so an answer that comes late is still safe.
- **The blocks** (`content/src/granted.rs`) are pieces like the ballast's. One becomes a pack by a rename, and is never free in between. A chunk is not split between two, so
  an eighth of each is not counted. With over 4 GiB free nothing is allocated, as for the reserve: a fast copy would make hundreds of files a second.
- **A piece that a majority has stored needs no grant.** Otherwise a large file would need its room twice, and a disk that seemed to fill would give up history.
- **A node that is short** secures the pieces of a rewrite and does not save them, since a saved half of a refused rewrite stays as a copy. Scattered writes, and other files that are overcharged, are saved.
- **A neighbour that is full** says so, and new writes are then refused though some of the grant is left. That is for truncations, holes and the pages of mappings.
- **Pages beyond the grant** are kept, and the file is overdrawn. Dropping them would be a loss, and an `msync` that waits tells nobody. The unlock waits, so no lock of the node's own is needed.

A wrong guess: a piece that could not be allocated was first taken to mean a file system that cannot allocate ahead, so free bytes were granted. On a disk with no inodes the
save then waited for ever (`disk-without-inodes-raises-no-alarm`).

## What it costs

Four small messages a second between each two nodes. A 256th of the disk for each node of the site, and at least one piece of 2 MiB. On a disk of a few hundred megabytes, a long
run of writes waits for top-ups. A node that is cut off from its site takes only its grant's worth of writes, and then has them wait.

At first the one piece that is always set aside came out of the room for saves. A disk of 192 MiB then took 29 or 30 files of 4 MiB in its third filling, against 30 each time at 0ec16ca0 (four runs each),
and `deleting_frees_a_full_primary_while_a_vessel_is_away` failed in a whole run. That piece now counts as a part of the reserve, and the disk took 30 in each of six runs.
A reviewer notes that using the piece then leaves the reserve 2 MiB short, so a save whose charge was too low waits sooner.

## What is left

- The charge for the chunks around a write is an estimate. If it is short, the save uses a sixteenth of the reserve, and then waits.
- A save that only empties a file can still be refused, if the file has over 4 KiB of attributes and the reserve is low. The file keeps its bytes.
- Compaction may copy into a piece that is being written, and so use some of a grant. It no longer closes one: that freed the rest of the piece for another program, and a save waited.
  A tester found that (`close-waits-after-compaction-takes-its-room`), and it once hung `full-disk-fails-a-reader` in a whole run.
- `Family::Unsaved` is still honoured, for neighbours of the last release.

## Bugs that it ends

- `samba-save-by-temporary-file-empties-drawing`, `sites-disks-fill-before-windows-close`: only a Windows program's close failed.
- `departed-writers-temporary-is-renamed-without-its-body`: a header alone replaced a whole file.
- `full-lone-node-refuses-a-logs-rotation`: a rename was refused for writes that had been accepted.
- `crash-loses-mapping-on-full-disk` (K12, and half of K52): commits and pages were only in memory, under a lock that `F_GETLK` did not show.

Two more about a full disk were settled beside it:

- `ransomware-pushes-out-todays-work` (K8): what a burst replaced is protected while its alarm stands. What the burst wrote itself still gives way, so its user can clear up.
  Before the alarm, nothing tells ransomware from its user.
- `spool-files-fill-the-disk` stays as it is, since P32 demands it. It is under Limits in the manual.
