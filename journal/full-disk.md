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
