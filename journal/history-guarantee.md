# History is not free space

**Problem.** A tight disk gave up the oldest history, and a pressed one all of it, before any writer was refused. Files replicate, so one user
who filled a disk erased everybody's way back at every site, with no alarm (`pilot/full-disk-erases-others-history`: 2 MiB, a minute old, lost at
both sites). Ransomware does just that: it overwrites, and doubles what is stored.

**The hard part** is a user's own new versions. Carol must get room by deleting the files that she has just written. Alice has also just deleted
a new file of her own, and Carol must not get that room. The two versions look the same; what differs is who is acting.

| Option | Outcome |
|---|---|
| Own new versions are always free | Fails the script by its story: Alice's are new. |
| Those of the user with the most new bytes are free | Rejected on paper. It is a guess, and wrong if Alice has large files, or another program fills the disk. |
| Count each user's writes, and free as much of theirs | Rejected on paper. It needs a counter on the write path, and 100 MB of history cannot be freed by 20 MB of writes. |
| Whatever ends after the disk got tight, by the stamps | Rejected on paper. A site whose clock is a minute ahead would lose its last minute. |
| Free them only by their author's doing | Chosen. |

That doing is either of two things. The author ends the version while the disk is tight, which is told by a frontier of the log and not by a clock.
Or a save of the author's waits for room: on this node, on a neighbour (which is asked whose it is), or on its way from another site. One case was added
on reflection: a job that rewrites a file all day would hold the disk at the tight mark until its versions were a day old and protected. So whoever
turns over more than the disk's margin gives up their earlier new versions too.

**Age.** A stamp is by the clock of the site that made it, and a vessel's may be years out. A version's week is over only if the log's marks, which count
running time, say so too. Those date only commits, so each node also notes frontiers in memory, for a vessel that is away. "Current a day ago" is taken as
"saved over a day ago", which protects more, and never lapses in the middle of an attack.

**Root.** At first root's delete freed every version of the file. But the natural answer to ransomware is to delete its output as root, on a pressed
disk, and that would have erased the originals at once. Now it frees only what root deleted, and what was its author's own to give up. Root's own
new versions have no protection: `history_gives_way_oldest_first_and_all_of_it_before_a_save_is_refused` demands that they go while root is idle.

**What followed.** A new node copied history page by page along with the files. Protected history cannot make way afterwards, so a small disk could
have been left without room for the files. It now copies the files first.

**Removing a node that is down** looked only for the versions that are shown (`history/removing-a-silent-node-drops-history`). A site does not record
which old versions it ever had, and to count all that it lacks would refuse every removal on a vessel. So it counts those that no other site
answers for. At first versions that full disks had given up counted too. Then every removal for a month after a full disk would have needed
`--lose-files`, and taught people to add it. So the site log now notes when history last gave way.

## An independent test

The rule held wherever the history named the right users. It goes by who ended a version, and two ways of getting that wrong now cost bytes.

| Tried | Outcome |
|---|---|
| Carol empties Alice's file with `: >`, writes over one and keeps it open, or commits to her SQLite database | **Lost.** The mount continued each save as the file's owner, so the version before was Alice's own to give up. It now continues as the saver. |
| Carol moves a file of root's over Alice's, and root saves, closes or deletes that within two seconds | **Lost.** The removal shared root's entry, and root's deletes have no protection. Such a draft is now sealed first. |
| A disk is tight for a moment, and then stays over three quarters full (by reading, and a unit test) | **Lost.** Whoever had saved over a file in that moment went on losing their new versions until a restart. That now ends after ten minutes. |
| Carol deletes, and at once root removes, renames or changes the folder, or makes the name again; or root or Alice has the file open | Held |
| She overwrites by mapping, hole punching, `truncate`, rename, exchange or a backup name, also through another node | Held |
| She works on a vessel of three nodes, against Alice's edits and moves ashore, settles the conflict her way, and fills both sites; the vessel restarts | Held, on all three nodes that were asked. All named her. |
| Root then deletes her output, and Bob writes 100 MB | Held: he got the room, and only her versions went. A killed node was then removed without `--lose-files`. |
| She tries `retention 0s` and `node remove` | Refused |

Not tried: real days and weeks, wrong clocks on a full disk, and Samba.

## Three gaps that reading found

**Anybody's writing gave up root's own new versions**, because an older test demands that root's oldest go, and its newest stay, when root makes a disk tight.

| Option | Outcome |
|---|---|
| Treat root as any user | Rejected on paper: a user gives up what she has just replaced, which that test wants kept |
| No protection while root is among those who save | Rejected on paper: one line in a log of root's would give Carol all of it |
| Root's are its own, and what it replaces on a tight disk is made up for with its oldest | Chosen (`history/filler-erases-roots-new-version`). A step takes at least a quarter of root's new versions, however little root replaced |

That older test then failed once on starved processors. By reading, the save that made the disk tight can be sealed before the node next looks, and one slow round earned a rest fifty times as long.
So root's saves since the last look count too, if they come to half of the room that there was then, and a small store's rest is bounded.

**A removal could pass for another user's** in a draft that cannot be sealed early: one that hides another site's change, or has a file that was just given a backup's name.
Sealing the second kind was tried, and the simulator showed that the backup became another file. Now a slot notes who removed it, and the draft is sealed when it always was,
but as several entries: the same operations in the same order, each delete in its own user's.

**Once a disk had given up history**, removing a node that was down asked only about the fully protected versions from before. The site log had noted only when that was.
It now has the disk's whole horizon, with the rule as it stood, so the same function says what was given up (`history/removal-after-full-disk-drops-history`). The last 64 are kept.
