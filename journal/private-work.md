# No outcome widens access

## The problem

Tried with several users, the first version showed private bytes in three ways. Anybody who could write in a directory could replace a 0600 file
and read its history. A conflict copy took the owner and mode of whoever had replaced the original. And when a move into a home was skipped,
what its author then wrote there came out in the public place. The simulator saw none of it, because all its files were root's.

There are two causes. Attributes belonged to a *branch*, while a save by replacement makes one branch out of two users' files. And a path
protects what is beneath it, which no operation recorded.

## Attributes belong to versions

A superseded version now keeps the attributes and the directory that it had. A fork starts from those of the version that its author saw.

| For a change of mode that meets a newer version | |
|---|---|
| Apply it to the branch, as before | Kari's `chmod 644` opens the 0600 file that Ola has put in the place of hers. |
| Apply it only to the version seen | A `chmod 600` is lost whenever somebody edits the file meanwhile. |
| Have every write carry its permissions, and merge three ways | Costs bytes on each save, and still needs to know which changes were concurrent. |
| **Apply it to the version seen, and to all made from it that have the same owner** | Chosen. Its author could have made it by hand on each of those. |

In the other order the change comes first, and the replacement would inherit it. So a save that changes the owner states all its attributes.

The rows of old versions are shared by the committed and the shown state, and are not rolled back. A late change is therefore kept with the
branch, and laid over the row when that is read. Writing this showed two relatives that nobody had reported. A site that was still waiting for
the new bytes showed the old ones with the new owner. And a save through an old handle took the replacer's attributes.

## Paths

The reported case is a skipped move. But there is the same leak with no conflict at all: Kari closes `d` and writes `d/sub/f`, while Ola moves
`d/sub` out. Every option was judged on both.

| Option | |
|---|---|
| The move to the more private place wins | Misses the second case, and has no answer when both places are private. |
| Close what the skipped move leaves behind, to mode 0700 | Its owner may be the wrong person. Giving it to the mover lets anybody take over a file by staging a conflict. |
| Each version lists its barriers, and is shown as 0600 wherever one is missing | Covers everything. But every `stat` walks the path, and moving a directory changes the modes beneath it. |
| The author's site notices, and repairs | The work is exposed until the repair arrives, which may be weeks. |
| **Guards** (`tree/src/guard.rs`) | Chosen. |

A *barrier* is a hash of a closed directory's permissions. Before the first save beneath one, an operation on each directory below it says
that work relies on it. A move lists the barriers that its author passed. Each rule still reads one object, so replay is as it was.

We first let a guard undo any concurrent move. That would have pulled a project back from the archive because somebody made the first edit in it
that week. So a thing remembers the barriers that its movers passed, and a guard gives way to those.

We also believed that a move needs no guard until something is saved. The promise checker showed otherwise (seed 200500). A user took a directory home,
and the other site's move arrived 10 ms later, after the kernel had looked up her path and before her file was made. A shell that sits in the directory
has hours for the same. So a move behind a new barrier guards at once.

When both sides have private work in one directory, no user may have it. We weighed changing its owner to root, but a later `chmod` by the old
owner would undo that. A place that only administrators can enter needs no further rule.

**The cost** is nothing in a tree that is open to all. Beneath a closed directory it is one operation for each directory that is worked in, and one
for each save over a file until the first of those has been committed. A create could carry its barriers and save nearly all of those; that is not built.

## The check

`Private` knows nothing of the above. It notes what stood between each user and each save, and has every user read everything after every
command. Whether a leak was somebody's intent cannot be told from concurrent calls, so most users in those seeds never open anything up, and
an obstacle that only they could remove must hold.

In its first 600 seeds it found two more ways out. A file that a draft still showed at its old place gave away an incoming version through
its history. And a save on a forgotten file came back under `Recovered/` as 0600, where the rest of its own entry opened it up again.

Wide runs found two more, each about once in 100,000 seeds. A file that was held back at its old place showed a newer version there, which had been saved in
a home. And a save left out its guard because an earlier one covered it, while that one was tentative and ended up on another fork.

## A barrier that falls and returns (K61)

A thing goes on saying that it relies on a barrier which has fallen, so a mover lists that barrier too. If it then returned, no new guard was logged, and the move counted as having passed it.

| Option | |
|---|---|
| Number each closing of a directory | Misses the same leak with no `chmod`: a folder is moved out of a home and back, or opened and then moved into one |
| Take back every guard beneath, when a barrier falls | An operation for each directory and file there |
| Put the number in the barrier's hash | Two homes of one user would no longer be one barrier, and old versions would be withheld needlessly |
| **Log a lapse on the directory that loses a barrier, and count that barrier twice beneath it** | Chosen (`tree/src/shown/lapses.rs`). Guards and moves carry the second as one more barrier, so no rule changes |

It costs one operation for each directory that loses a barrier, and one more guard for what is worked in afterwards. A mover who may enter, but has not heard of the lapse, is overruled like a stranger, with a record.
A barrier that falls by a rejoin, or by the primary's undoing of a void entry, logs no lapse. Ends `folder-that-was-seen-open-stays-passable`.

## A file that is open when it is moved (K61)

A guard at each open would log an operation for a save that may never come. So the open only works out the guards that are lacking, and the save brings them along.
They are logged if another site has moved the file or a folder above it meanwhile, past barriers that have stood ever since. Such a guard is like any that comes second, and takes the thing back.
Ends `open-file-is-moved-out-of-closed-folder`. The simulator's programs do not bring guards along.

A tester found two faults in that. A barrier that had fallen and returned counted as standing, so a save undid a move that had been made in plain sight meanwhile (`open-file-undoes-lawful-move`).
And for up to 20 s before the save, the mover read the writes through the same node. That node now refuses him the open. A descriptor that he has from before, or from another node, reads on, as after any `chmod`.
A second tester found that it also refused those whom the folder's access list admits, since a barrier is only a hash. The folder itself is now asked (`open-file-is-refused-to-listed-colleague`).
Whoever may only enter it (mode 711), or is admitted by a Windows list, is still refused until the save or the close.

## What is left

- Rights are checked where a call is made. If root gives Kari's file to Ola while Kari, at sea, writes to it, her save stands. But she [cannot open it up](bugs/former-owner-opens-new-owners-file.md).
- A save on a version that the fleet has forgotten makes the file its saver's. The simulator found the owner's later `chmod 600` and save going to that saver too (seed 1830004794).
  So such a branch is marked as having an assumed owner, and a change of access by a site that still knows the real one gives it back.
- A program that stands in a directory goes on making files there after a move that its user has not noticed, if nothing had been saved or moved there to guard it. [That is open](bugs/shell-works-on-in-folder-moved-out.md).
