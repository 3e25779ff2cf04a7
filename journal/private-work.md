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

## What is left

- Rights are checked where a call is made. If root gives Kari's file to Ola while Kari, at sea, writes to it, her save stands. But she [cannot open it up](bugs/former-owner-opens-new-owners-file.md).
- A save on a version that the fleet has forgotten makes the file its saver's. The simulator found the owner's later `chmod 600` and save going to that saver too (seed 1830004794).
  So such a branch is marked as having an assumed owner, and a change of access by a site that still knows the real one gives it back.
- If a directory is opened and then closed again in the same way, somebody who saw it open counts as having passed it.
- A program that has a file or directory open goes on writing to it after a move that its user has not noticed, if nothing had been saved or moved there to guard it.
