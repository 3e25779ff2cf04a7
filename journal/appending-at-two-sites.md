# Appending at two sites

## The problem

Two sites that each ran `echo … >> log.csv` once a second for 20 s left about 20 conflict copies. Both appended to whichever version had the name, so it forked in every round,
and each fork had a line that no other had. No copy was needless, so none could simply be dropped.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Add the loser's lines to the winner, or to an earlier copy, and delete its fork | A guess would remove a copy. An update to a PDF or a zip file is an append too, and is ruined on other bytes |
| Let each site show its own side under the name for a while | Settled sites would differ, or `hawser wait` would wait for a timer |
| Give the own side the name at `open`, and answer `ESTALE` | The kernel tries again only once, and Samba reopens by descriptor, with no lookup |
| Save the own side's bytes into the inode that was opened, as a stale editor does | A reader of that inode would get a mixture of two versions |
| Save to the own side's inode, and renumber the one that was opened | Chosen. To its handles the append took effect, and the file was then replaced, which any version from another site can do |

The log gets an ordinary write and a claim, so no operation is new. When a run of appends began is kept in the node's memory: forgetting it costs one more copy.

Through Samba it was worse than on the mount. Windows appends by offset, so a machine that had appended before counted as a stale editor, and left a copy even when nothing overlapped.
Such a write now counts as an append, if the handle cannot read. With one that can, it may be a new page of a database.

## What it costs

After one overlap the two sites' lines stay apart until either pauses for ten minutes, even if they would never have overlapped again. The name passes back and forth.

## Evidence

`tests/defects/wishes/append-at-two-sites.sh`, and the simulator's seeds from 2^51 on. Of 1,000, one failed, as it did at 51a61d31 with plain saves:
it is kept as `two-users-settle-forks-of-one-file`. The twenty rounds above now leave one copy.

## Tried by somebody else

On real fleets. [Merging the sides with `cat` lost one](bugs/merged-log-loses-a-side.md), which is fixed. A program that keeps the log open [can repeat its lines](bugs/open-appender-repeats-its-lines.md).

No line was lost and the trees agreed when the other site rotated the log by `mv`, copied and emptied it, closed it to others, or merged and deleted the copy, nor when both deleted each other's side.
Four nodes of three sites, each appending 30 lines at up to 0.4 s apart, kept every line but [left 12 copies](bugs/two-appending-nodes-leave-many-copies.md). So one copy is what two sites get that append from one node each.
