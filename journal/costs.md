# What the fixes since 0e48e28 cost

Each file in [bugs](bugs) has the cost of its own fix. This is their sum. Nothing was tuned.

**Formats.** The data format went from 2 to 53, and the version of records and messages from 1 to 39. Bundles have a new format too. The program refuses an older data
directory, and there is no conversion.

**Local speed.** `hawser-bench --seed 1 local save open --files 500`, on a site of three nodes, at 0e48e28 and 584e3fb in turn, three times each, on 32 cores that ran nothing else.
Times are in ms: the median of the three runs, and their range. The plain disk's p99 varied from 0.64 to 0.87 between runs.

| | 0e48e28 | 584e3fb |
|---|---|---|
| Save on the leader, p50 | 4.27 (4.27 to 4.73) | 6.07 (5.85 to 6.16) |
| The same, p99 | 6.98 (6.08 to 7.25) | 8.39 (8.34 to 8.83) |
| Save on a follower, p50 | 4.68 (4.62 to 4.90) | 6.57 (5.84 to 7.13) |
| Cold open on the leader, p50 | 0.42 (0.40 to 0.44) | 0.98 (0.77 to 1.05) |
| The same, p99 | 0.77 (0.77 to 0.83) | 1.50 (1.14 to 1.55) |

So a small save takes some 40% longer, and a cold open 2.3 times as long. That now misses its target of 1 ms at p99, which it met before.

**Catch-up.** `hawser-bench --seed 1 catch-up --size quick`, in the same way, with one node a site.

| | 0e48e28 | 584e3fb |
|---|---|---|
| Catching up, s | 31.3 (30.8 to 31.4) | 31.0 (29.6 to 31.2) |
| Writing the tree, s | 7.4 (7.4 to 8.0) | **20.1** (19.6 to 20.4) |
| Working apart, s | 6.8 (6.7 to 7.5) | **15.7** (14.9 to 16.0) |
| Save at shore when quiet, p50, ms | 3.39 (3.13 to 3.46) | 4.73 (4.37 to 5.22) |
| Open at shore when quiet, p50, ms | 0.82 (0.76 to 0.97) | 1.46 (1.34 to 1.66) |
| Shore's peak memory, MB | 540 (538 to 542) | 623 (606 to 644) |

The catch-up itself shows no clear change. On a site of one node, small saves take 40% longer, and opens 78%.

The two benchmarks together took 95% more processor time. At 55f24b5, on another machine, it was 61%; the cause of the difference was not sought. The figures in `docs/performance.md` are from before these fixes.

**Not timed.** These runs do not time large or repeated reads (where a site of one node has lost its cache of pages), mapped files, listings, many clients at once, Samba, SQLite,
buckets, failover, recovery, catch-up between sites of several nodes, or a large tree. Nor were the two small fixes after 584e3fb timed.

**Since db3f671.**

- Superseded nodes deliver their saves over a new kind of connection, which is TCP and does not give way to other traffic.
- A node whose disk alone stalls for some 13 s loses its programs' locks. Followers knock at absent sites, and a site that keeps being turned away shakes hands to say so: little traffic, but on links that may be metered. Reports and greetings have changed.
- With a bucket, packs stay on the disk while a large file is open for writing, in up to half of the free room.
- Beyond 8 TB, a round of reclaiming makes one more pass over the index and the lists for each further 8 TB.
- In a store that takes over a minute to sweep, a save on a full disk may wait for two sweeps, or for a minute before it is refused.
- On a site of several nodes every read now passes a second process, which stays root: a small read takes about two and a half times as long. See [paused-node-sends-old-version](bugs/paused-node-sends-old-version.md).
- A `chmod` or move that opens something up asks the site's other nodes first, and can wait 2 s for one that has just fallen silent. So does each sweep of the disk, for 1 s. Each has a new message.
- SQLite gives up on another node's database after 17 s, where it waited a minute. Where nodes take turns it waits that long for each, up to 50 s in all, and gives way to the first in line for 4 s.
- The log keeps when each segment arrived, and when its site was founded. `restore --since` reads the whole log, and also brings back what was only heard of in that time.
- An archive that ends in over 10 KiB of zeros is imported, and then reported as possibly damaged.
- Each entry says how far its site has sealed its drafts: three more bytes on a link before compression, and up to two more rows for each draft. After a cold start the drafts
  from before wait for a link to another site. [Details](bugs/busy-backup-brings-deleted-file-back.md).
- A node on which one flush of content takes over 23 s, while a majority's disks are quick, loses its programs' locks. Nodes sync once a second while a neighbour's disk keeps it waiting.
- A site's only voter [writes and syncs its log twice](bugs/blank-sector-passes-for-torn-write.md), so a save there waits for two syncs in a row. The data format has changed.
- Nodes of a site that are cut from each other [go through a third](bugs/two-cuts-leave-leader-without-uplink.md). A call to a node that is down can take a second longer to fail. The version of messages has changed.
- A save also waits for a node without a lease [if that has a file mapped](bugs/cut-off-node-maps-old-version.md), for up to 0.3 s. Mapped files are read again after each election.
- On a site of one node too, [every `read` goes to the node](bugs/truncation-on-own-node-reads-as-zeros.md), with no cache of pages and no reading ahead. `fsx` took about 40% longer.
- A node stops if its gate is killed. With `serve --user`, a long append, a handle's first write after each save, and each look for mappings take a trip to the gate.
- A token is void after its whole site has restarted. Each frame of the site log has 16 bytes of parity. Nodes fetch each other's digests once a second.
- A site of several nodes that restarts as a whole first listens for 2.5 s, as a lone node does. A node that joined after the backup from which the others were restored needs `hawser recover` or `hawser reset`.
- A move or a choice of one side of a conflict is noted in the file's row, [in case the fleet has forgotten it](bugs/old-backup-keeps-forgotten-file-in-vain.md). The formats have changed.
- The removal of a node without a vote walks the tree once more.
- On a site of several nodes, rewriting a private file in place takes [two more rounds of the site log](bugs/opening-a-folder-outruns-silent-node.md). The formats have changed.
- What was deleted or saved over in a directory that has since been opened up [may be withheld from its owner too](bugs/owner-reads-withheld-bytes.md), and a backup or [a copy](bugs/unseen-version-comes-back-to-its-owner.md) of it may get another owner. The version of records was raised.

**Saves and what they were made from.** Calls carry more of their basis, and drafts more of a vacated name, which raised the data format and the version of records by one. On a site of several nodes
a write first catches up with the site, for at most 1 s, and writes of two nodes to the same bytes can leave a conflict copy. So can a restart under an editor that is in a conflict,
and a stale save over what a colleague has made of another site's version.
A delete or a rename of a file that has just been saved waits for its release. None of this was measured.
Such a site also reads the bytes that a mapping's write-back changes, and stores of two nodes into the same bytes can leave a copy.
- What a program has read is [known by its path too](bugs/stale-editor-in-replaced-directory-leaves-no-copy.md). Each call on a name walks up to the root, and that table takes twice the memory. The formats have changed.
- A version that a program [removes unseen](bugs/slow-editor-of-reclaimed-version-leaves-no-copy.md) takes room until that program ends, or for a day through Samba. Moving one aside and starting another file leaves a copy. The formats have changed.
- The close of a written file reads one file in `/proc`. A program that closes a duplicate in the middle of a rewrite, and then pauses for 20 s, [shows other sites that state](bugs/open-file-withholds-its-save.md).
- A program that closes a duplicate half-way through a rewrite, and then empties the file to start again, [shows other sites that half](bugs/rewrite-through-duplicate-undoes-its-saves.md).
- A save over a file that not everybody may read [names its permissions](bugs/late-chown-opens-old-bytes.md), in one more operation. The formats have changed.
- A change of rights that meets a `chown` [can leave the file more closed than either wanted](bugs/former-owner-opens-new-owners-file.md). It is a new kind of operation, so the formats have changed.
- A retired site refuses changes once it is told. A handover to a site that has just lost a node waits for a pass over its tree.
- A node that was restored while its bucket was down needs a restart after the outage. A bucket that cannot be listed counts as down.
- Each node that starts or returns is sent [all that Samba's users have read](bugs/returning-node-misses-samba-editor.md).
- On a full disk, files whose large attributes compress well [can be refused a rename or a delete](bugs/compressible-attributes-wedge-node.md), like other such files.
- A batch of incoming files that cannot be landed is [read once more](bugs/wrong-size-lands-unreadable-version.md).
- The large attributes of a file with conflict copies have [rows of their own](bugs/each-large-fork-slows-site.md). The formats have changed.
- Following a symbolic link walks up to the root, [to know an editor's file by the path that it gave](bugs/stale-editor-behind-changed-link-leaves-no-copy.md).
- Calls on files whose records have over 64 KiB [go one at a time](bugs/large-forks-stall-site.md).
- Nodes tell each other [what Samba's users have read](bugs/samba-reconnect-forgets-stale-editor.md), and keep that in a file. Copying over a newer version than one last read leaves a copy, also on a later day.
- A delivery from superseded nodes has three more kinds of message, and each call looks for one more row, [about drafts in doubt](bugs/restored-site-copies-draft-that-it-overwrites.md). The formats have changed.
- A pack with a sector that cannot be read is never reclaimed, and is read at each start.
- Replacing the fleet's authority restarts every node, each with a token. The identity file and tokens have changed.
- After any save has been lost, a site that is restored from an earlier busy backup [sends the saves that it had caught again](bugs/restored-site-drops-draft-of-dismissed-loss.md). A delivery can begin 15 s later. The formats have changed.
- A private file that a crash of its whole site had caught [stays closed](bugs/repeated-draft-opens-private-file.md) if another site opens its directory before it has the file. The formats have changed.
- The fixes for [what new seeds of the simulator found](simulation.md#after-the-bugs-were-mended) leave an extra conflict copy in rare cases, and take one more index lookup for each file that is adopted.
- A moved file [remembers where it was last saved](bugs/next-editor-replaces-edit-in-backup.md), its next save has one more operation, and each node looks for strayed edits four times a second. The formats have changed.
- A delete or a rename looks through [all processes that have read anything on its node](bugs/editor-that-runs-rm-leaves-no-copy.md), and takes a second round of the site log if one of them has missed a version.
- A site of one node [has the gate too](bugs/sendfile-during-truncation-gives-zeros.md): each read takes a trip to it and breaks a write lease. `sendfile`, `splice` and `copy_file_range` have no cache, and leave `O_DIRECT` set on their source.
- The receiver of a delivery [sends a sign of life each second](bugs/delivery-waits-for-silent-receiver.md), and one that is silent for 8 s is left for another. The formats have changed.
- The gate [traces a thread for a moment](bugs/cut-off-node-copies-to-old-end.md) if its `copy_file_range` has met a file's old end, and the service allows `ptrace` for that.
- When a node stops or dies, a program that has a file open and mapped [gets `SIGBUS`](bugs/killed-node-maps-old-version.md) where it went on with the pages that it had.
- `ETXTBSY` [takes a second](bugs/running-program-is-overwritten.md).

The fixes for [what new testers found](testers.md) were not timed. Each one's file says what it adds. They raised the data format to 55, and the version of records to 41.

## The fixes from 46573afe to 9e287d63

`hawser-bench --seed SEED catch-up`, release builds, disks in memory. Each pair ran side by side, on 16 cores each, and every run ended with every file right.

| Seed | Before, s | After, s | Floors |
|---|---|---|---|
| 10901 | 171.1 | 170.6 | 1.10 for both |
| 10902 | 166.5 | 166.6 | 1.10 for both |
| 10903 | 162.3 | 163.1 | Stopped before the floor was found |

A local save was not timed by itself.

## From 582031db to 005f595c

Medians of three alternate runs of `hawser-bench --seed 1 catch-up --size quick` and `local save --files 500`. Each lies within the earlier commit's range. The standard catch-up was not run.

| | Before | After |
|---|---|---|
| Quick catch-up | 30.3 s | 30.6 s |
| A save on the leader, median and 99th percentile | 6.0 and 9.4 ms | 6.2 and 10.4 ms |
| On a follower | 6.6 and 9.1 ms | 6.8 and 9.3 ms |

## From 46573afe to 1f13c140

`hawser-bench --seed 1 catch-up` and `local save --files 500`, alternately. Time ran out after two rounds of three, so this settles nothing.

| | 46573afe | 1f13c140 |
|---|---|---|
| Standard catch-up, with every file right | 167.4 and 169.7 s | 167.9 s |
| A save on the leader, median | 6.0 and 22.2 ms | 6.8 ms |

The later commit's second run **timed out** after 900 s, and left no output. It had waited 3,507 s for processors, where the others waited 36 to 133, but a hang is not ruled out.
The disk was slow during the earlier commit's second run.
