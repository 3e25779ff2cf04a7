# A full disk

## The problem

Saves may be refused only when the disk is full, and deleting must make room. But a delete is itself a write to the site log
and the metadata, and a deleted file's bytes are kept in case a vessel revives it. `docs/content.md` says what a node does;
`crates/e2e/tests/fleet/full_disk.rs` tries it on ext4 file systems of 192 MiB.

## Decisions

- **Reclaim on demand, not eagerly.** A refused save first waits for a round of reclaiming, and tries again. With room to spare
  only [what the tree has forgotten](old-bytes-and-scrub.md) is reclaimed: a peer that has been away gets a delta only against a version that the sender still has.
- **Hold half of the reserve in the node's own files.** A threshold keeps the reserve from Hawser's own saves, not from a backup
  script. See [below](#another-program-that-fills-the-disk).
- **Unsaved writes overflow into the content store.** They used to go to a spill file and be copied from there, so a file
  needed twice its size, and one that filled the disk was lost whole at `close`. Now each 16 MiB is chunked as it comes, and the
  save joins the pieces. One file can take at least 115 MiB of a 192 MiB disk, and keeps what was written before `ENOSPC`.
- **A follower asks before it lets go.** It pins what a neighbour sent until the call that names it has surely been applied.
  Waiting out the two minutes would make a delete free nothing for that long, so a full follower asks the sender whether it
  still has its own pin.

## What the tests found

- `rm big; cp new .` failed with `ENOSPC`. A delete is a draft for two seconds, in case it is half of a save by replacement,
  and a draft keeps its bytes. A save that is short of room now waits for the drafts that were there when it asked.
- We stopped giving up deleted files once half the disk was free. That looked thrifty, but whoever had deleted everything
  saw half the space come back. Now all go, for ten minutes after the disk was last full.
- It waited three seconds for them by the clock, but drafts fall due by the site's time, which stands still during a stall. On
  overloaded cores one save in some 500 test runs was refused for that. It now counts the site's time.
- The promise checker saw saves, and a read of the file being saved, wait 10 to 12 s on a full disk. Every round of reclaiming
  waited for all drafts, also those held by open files, which do not end; a call waited for up to two rounds, and a save is
  several calls. Now rounds never wait, and a call waits only for drafts that will free 64 KiB or more.
- Seed 1010 still had a call wait over 10 s: for the round in progress, and then for a whole one of its own, each of which rewrote
  every pack with 1% of waste. Nearly all of that work could not help the caller. A round now *sweeps* first, which says how much is
  to be had, and then compacts pack by pack. A call goes on at the first pack that makes room for it. It is refused as soon as a sweep
  that began after it shows that compacting would not repay what the reserve lacks, and such a call cuts an older round short.
- The old rule was "make room, then try once more". With only enough room made for one call, another could take it, so a call now
  tries until reclaiming has nothing more to give, and asks for twice as much each time.
- A save hung for good (seed 5047) when one node was full and another had been wiped. It waited for the wiped node's old identity, whose
  replacement was too full to vote. A replacement's refusal now counts for the node that it replaces.
- The search for room aborted a node that was asked for it before it had a tree (seed 6012). That bug came with the fix for seed 1010.
- Reading the code again found that a save held up between securing its bytes and naming them could be acknowledged with one copy: a
  neighbour's pin ends with a restart, or after two minutes. A save that takes over a second now secures them again.

## Another program that fills the disk

The first design kept one ballast file, and gave it back to the file system a tenth of a second after the disk was full, by when the
other program should have failed. That is a race, and on a busy machine we lost it: a slow filler took both pieces, the node could not
apply the site log, and a read on it waited for good.

| Option | Verdict |
|---|---|
| Wait longer before releasing | No wait is long enough for a program that retries |
| Release at the node's own failed write, and retry at once | A shorter race. Kept as the last resort. |
| Keep applied rows in memory while the store cannot write | Not built. The log could not be purged nor membership synced, which adds states to Raft's side, and it is bounded too. |
| **Space that is never free** | Chosen. It is the `reserve` crate. |

The site log and the packs make their own files, so they take a piece of ballast by renaming it. The two fjall databases cannot be
handed a file, so blocks are allocated beyond the end of their journals, and a write is tried only once its room is certain. Half of
the ballast is still released the old way, for fjall's tables. Three tests run a filler that takes every free block thousands of
times a second.

A restart is still a race, since fjall cuts its journal to length as it opens, and that frees the runway. One of those tests lost it three times running, with the last
three pieces. A piece is now released in sixteen parts, and the journal takes what it can of each.

A node that was restarted beside such a filler was once stuck for good. A new journal is a long hole, which fjall cuts off when it opens
the database again. That freed the blocks ahead of it, and the node then lost three races for ballast. On a small disk we now cut the hole
off at once, so that the first restart has nothing to cut. A later journal, begun after each 64 MB, still loses its runway at its first restart.

It is a reserve, so it ends. Two tests need a node that is stuck, and used to get one by taking the ballast. They now also write
metadata until the node has used its reserve up.

**A failed write left reclaiming broken for good.** `a_disk_filled_by_another_program_still_reads_and_deletes` failed once, and I
took it for the same race. It was not: a sweep had removed blobs from the index while the disk had no free block. After a failed write fjall refuses
all others until it is reopened. Every write to the index did that except the sweep's, and with saves refused there were no others.
Now all writes take one path.

## Bytes that were reclaimed under a call

In seed 8059 an append failed with `EIO`. Its node had learnt of a version but not yet fetched it, and was cut off. The others saved over
that version and reclaimed it. When the cut ended, the node asked for the bytes before it had caught up with the log, and took "nobody has
them" for a loss. A pin keeps bytes only on its own node, which left three more holes:

- A read could fail in the same way. Now a save or a read that finds its bytes nowhere catches up with the log, and starts again if the file has moved on.
- A file that was open on a node without its bytes was reclaimed by the others once it was deleted. Such an open now pins it on a neighbour.
- A sweep slept for 100 ms, so that whoever had found a content in an older view could pin it. A paused thread could miss that. The
  sleep is gone: whoever pins checks afterwards that the bytes are there, and an open that is too late has the kernel look the name up again.

## After a refused save, and before the first

- The kernel releases a file only after `close` has returned, and the release tries the save once more. In seed 9028 opens in that half
  second read the refused bytes, and one was then told `EIO`. They now wait, and a descriptor that was open already gets `ENOSPC`.
- The test for that found a wrong answer. When the writes were thrown away the kernel kept their size, and returned the saved bytes
  padded with zeros. It is now told.
- In seed 9031 a new node exited, because the disk filled before it had made its stores. It now waits for room.

## Writes that were taken must be saved

Once, on an overloaded machine, the `fsync` after a refused write was refused too. A write was taken if its own bytes fitted, but saving also makes lists, and the chunks
around each change. A new file's estimate for joining its pieces happened to cover that. A file that has been saved before has no such slack, and a run of over 20 s
is saved by the node in between, which is our reading of that failure. Patching a saved file and filling the disk through it failed every time.

Counting the worst case at each write would ask for half a megabyte for every page of a database. So a save of writes that were taken may use a sixteenth of the reserve instead.
No further write is taken until that is paid back. What a refusal does to [databases and mappings](locks-and-other-sites.md#when-a-save-is-refused) is another matter.

## Room that had not been made

Both tests with a filler that never stops failed in one run, with `ENOSPC` on the first save after the filler was removed. They keep it open for many seconds, and tests share a process, so
we guessed that a program which another test was starting still held it, and emptied the filler first. That could have hidden a save that was refused after room had returned.

Those two now remove it plainly, wait for `statvfs` alone to show the room, and save once. The others check that the room is there before they go on. So any such `ENOSPC` is now Hawser's.
Both passed 50 times running, beside three other tests in the same process. The promise checker also used to excuse `ENOSPC` for 3 s after it had made room. It no longer does, and
has seen none. So the first failure is still unexplained, but nothing hides the next.

## One user and the reserve

Only bytes and new names were checked against free space. A user who had filled the disk went on with `setxattr`, spent the reserve, and stopped the node for good: root
could not delete. Any call that adds to the log can do that, given time. Refusing them all on a full disk would have been simplest, but people rename and `chmod` in order to
tidy up. So new `user.` attributes need room as bytes do, and the rest have an allowance for each user, which starts to count once a quarter of the reserve is gone.

Two other things were without a bound in the same way. Each open directory kept its whole listing: 500 opens of 10,000 long names is 1.3 GB of names. Listing from a live
cursor would need no memory, but can miss a name that is being moved, so there is a limit for each user instead. And each change of a lock rewrites all of its file's locks on every node,
so a user may have 2,048 ranges on a file. Both are counted on the node that takes the call, and never refuse another site's entry.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### A disk that fills

| As space runs out | What happens |
|---|---|
| Under a quarter is free | Bytes that nothing names are reclaimed more often, however new they are. |
| Twice as much is left as in the next row (on a disk of over 80 GiB, that and a twentieth) | The disk is *tight*. History that is [not protected](../docs/content.md#what-a-full-disk-keeps) is given up, a part at a time, oldest first. Once there is none, the node raises `disk-full`. |
| A tenth (at most 4 GiB) is left above the reserve | Content from other sites stops, and shows as `incoming`. A leader hands over to a node with room. All history that is not protected is given up, then and for ten minutes more, except [one that a running program has deleted unseen](../docs/conflicts.md#a-drawing-that-was-open-all-along). |
| Half of that is left | Other sites' log entries stop too, apart from a few, which may be deletes. |
| Only the reserve is left | Writes, new names and new `user.` attributes fail with `ENOSPC`, after the node has reclaimed all that it can. Writes that were accepted before then are saved. Reading, renaming, emptying and deleting go on. |
| A quarter of the reserve is gone too, here or on a majority of the nodes | Each user but root may spend a thirty-second of the reserve on renames and changes of attributes: 2,000 of them or more. After that those too fail with `ENOSPC`, for that user, until there is room. Deleting goes on. But a file or directory with over 4 KiB of extended attributes can then be changed or deleted only by root, one every 5 s, since that writes them all again; and by nobody while the metadata cannot be written at all. Changing one of over 64 locked ranges on a file counts like a rename, and fails with `ENOLCK`. |

With under 256 MiB left, calls wait their turn so that no more than 6 MiB of large extended attributes are changed or deleted in 5 s.

A save that does not fit before then gets as much of the oldest unprotected history as it needs. `fallocate` has written nothing, and gets no more than a new name would.

The **reserve** is a sixteenth of the disk, from 32 MiB to 2 GiB, and `df` on the mount leaves it out. On a disk with under
4 GiB free, half of it (at most 256 MiB) is allocated to the node's own files: ahead of its two journals, and in
`content/ballast/`, whose pieces become files of the site log, or packs. So if another program fills the disk, even one that takes
every block as it comes free, the node still follows its site, reads, deletes and restarts. A new node waits for room to make its stores.
Nothing needs a restart once there is room again.

These are never reclaimed: what the site shows; a file that is open on that node, or that a neighbour is reading from it; unsaved writes; a transfer under way; and the
last version that the primary holds, until it holds the next.

A deleted file is normally kept, because a site that is away may have moved it, which revives it. If a full disk has given it
up, it comes back as the version that the moving site held.

In a site of several nodes, a write is refused if the node where it is made is full, or if a majority are. If one is
full and another is down, it waits for either, unless the replacement for the one that is down is full too. A full node goes on
answering reads, with bytes from its neighbours, and fills its gaps later.

### A write has its room

Each node holds a **grant**: room that it and a majority of its site have set aside for its programs. A write takes from that, or fails with `ENOSPC`.
It is charged its uncompressed size, and up to 256 KiB for the chunks around it, until it is stored. A node that runs short stores what it has staged
before it refuses anything.

A grant is what is in use, and a 256th of the disk more (1 to 64 MiB). It is topped up in the background, and lapses 30 s after its node has fallen silent.
With under 4 GiB free it is allocated, in `content/ballast/granted/`, where no other program can take it, and `df` leaves it out.

A save waits for room, and says so in the log, only if its grant is gone: a node that held it has died and the others are full, a neighbour runs an earlier release, or
another program has taken over 4 GiB at a stroke, or has filled the disk and [compaction has used the grant](../docs/lesser-issues.md#with-a-test). Until then its writes are in memory. Deleting the file ends the wait.

### What a full disk keeps

For seven days after a version was replaced or deleted, or for the retention if that is shorter, the first row that fits says when it gives way:

| The version | Gives way |
|---|---|
| Was deleted by root, or has been released | To anybody |
| Was replaced or deleted by another user than the one who saved it, or was saved over a day ago | Never: the disk is full instead |
| Was replaced or deleted in a burst that has raised `destruction`, and saved before that | Never, while the alarm stands |
| Is a user's own and new, and root has since deleted its file | To anybody |
| Is a user's own or root's own, and new | If that user replaced or deleted it while the disk was tight, or went on doing so in the ten minutes after; if a save of theirs needs the room; or once they have turned over a twentieth of a tight disk, or a tenth of a small one. While the disk is only tight, root's oldest go in place of those that it replaces |

The seven days must have passed both by the clocks and while the site ran, so a wrong clock shortens nothing. They begin when the site
learns of the commit; or, if the node has not restarted since, when it learnt of the change. No version counts as new if it is dated in the future, or the clock has been set back since.

### Limits

- A version counts as its author's by user id, so ransomware can push out what its own user saved within the last day, until it has raised `destruction`.
- Files that one user writes and another deletes, as in a spool folder, keep their room for the seven days. Release that user's history to get it back.
- The alarm gives files' sizes, before compression and whatever versions share.
- Reclaiming walks the whole tree, reads the index two or three times, and then frees space a pack at a time. A save on a full disk waits for that and for
  as many packs as it needs: at 40 TB, [by inference](forty-terabytes.md), some ten minutes. A save outwaits it if anything has been deleted
  or replaced since the last, and is otherwise refused after a minute. The first time, every list is read from its pack too.
- That uses up to 550 MiB of memory, and from 13 TB on more: 1.2 GiB at 40 TB. It keeps about one dead blob in a hundred until the next time. Beyond 640 million
  blobs it takes the chunks in several turns, and reads the index again for each.
- Opening or closing a file waits while a write to that same file is waiting for room, and so may calls in a directory where a
  create is waiting. Just after a large delete, that is two to three seconds each time.
- The metadata store's journal grows to 64 MB before it is reused. On a disk of a few hundred megabytes that is space which
  deleting does not give back.
- Beside a program that keeps the disk full, the reserve lasts for a few megabytes of changes to the metadata on the smallest disk,
  and some tens on a large one; less if a table is due to be written. Then that node stops, and calls on it wait until there is room.
  What it frees meanwhile goes to that program.
- A node that has a file open and lacks its bytes has its neighbours keep them, also if it is deleted. They ask before they reclaim anything,
  and while the node is silent they keep what it last had open.
