# The conflict rules

[docs/conflicts.md](../docs/conflicts.md) says what users see. This is why the rules in `crates/tree` have their shape.
The evidence that they hold is in [simulation.md](simulation.md).

## The problem

The rules must give one valid tree from any order of entries, lose nothing, and be cheap to redo. The last point shaped
them most. What an operation *reads* decides what must be redone when the order changes.

Our starting design had a create revive its deleted ancestors, a delete check that its directory is empty, and each name
record who arrived first. Written out like that, every create reads its parent, every removal reads a range, and one
commit can disturb any number of other files.

## Options

We compared these on paper; only the last was built.

1. **Rules as first written, over a store that tracks reads and writes by key.** General, and indifferent to the rules.
   But each tentative create leaves a marker on its parent, emptiness needs protection against phantoms, and a cascade
   has no bound.
2. **A CRDT, with clashes settled by timestamp.** Nothing is ever redone. But a vessel's timestamps are old, so on its
   return its files would take names from files that were committed weeks before. We promise that `committed` is not
   taken back.
3. **Each operation changes one object, and the rest is derived when the tree is read.** Chosen.

## What is derived

- *A removed directory is shown for as long as something in it is shown.* That one sentence replaces reviving ancestors
  and checking for emptiness, so neither create nor delete reads another object. It also does better: if the edit that
  kept a directory is deleted in its turn, the directory goes, and no conflict is left over.
- *Names are made unique when listed.* An object remembers when it arrived at its place; the listing sorts by that.
- *The records of those two kinds of conflict* follow from the same replicated state, so they agree everywhere. The
  other kinds are stored on the object.

One dependency is left: a directory's move reads the ancestors of its target.

## Decisions at the edges

- **A fork lives inside its object.** An operation names the version that its author saw, and that picks the fork. Which
  fork is the trunk can change with the order, so nothing outside the object may name a fork.
- **A file revived by an edit arrives anew.** Otherwise it would take the name from a file that was made there, and
  committed, after the delete.
- **A move of something that was moved elsewhere and then deleted revives it at the mover's place.** In the other order
  the move holds and the delete is refused, so both orders now keep it, in the same place.
- **Any local change at a contested name pins all the copies there**, except a save, which claims the name instead
  ([claims.md](claims.md)). Pinning only when the holder changes would save a few operations, and needs a second rule
  for attribute changes that make two copies merge.
- **A pin is a real move**, and defeats a concurrent delete of the copy. We considered weak pins that give way. Then one
  site deleting the original and another deleting the copy would lose both.
- **The modification time belongs to the version**, not the file. While new bytes are on their way, the old ones must not
  be shown with the new time: `make` and `rsync` would never notice the real change.
- **Directories' times are local.** Replicating them would make every create write its parent. One that is set on purpose [now reaches every site](import-and-restore.md).
- **Conflict names are not stored**, so a lookup must parse its way back to the contested name. A shortened name ends in
  a hash of the full one for that purpose, which also keeps two long names' copies from colliding.
- **A full disk may drop a deleted version that a move later revives.** The rules cannot put the older version back by
  themselves, since a version made by a rule would exist in some orders and not in others. So the drop is logged, and
  the mover's site saves what it had on top, once the outcome is committed.
- **A name waits for its fork.** A pin needs no bytes, so a site that lacked the holder's
  showed no file under the real name until the fork landed, or an older one if two editors had traded places. We weighed
  deriving the old place from the branch, which needs a second place in every branch and a move back on each local call.
  Instead the site freezes the object's faces as a draft does, and lets go when the fork lands or stops being wanted. A
  call on a frozen face is then exactly a call made before the entry arrived, which the rules already cover. It works
  within one object only. Since saves claim instead of pinning, this is seldom needed.

## The price

Two directories that have merged stay two objects. While any such pair exists, resolving a directory walks its
ancestors, and listing conflicts reads the names in merged directories, since no index can hold a clash between them.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Not conflicts

- Editing a file while another site renames it, or moves any directory above it. The edit follows the file.
- Editing a file while another site changes its mode, owner or extended attributes. Both take effect, unless the other site
  [gave the file another owner with its save](../docs/conflicts.md#what-was-private-stays-private).
- Two sites making the same move, the same delete, or saving the same bytes.
- Two sites making directories of the same name. They show as one directory, with the contents of both. Things that show as one have the
  [extended attributes](../docs/conflicts.md#extended-attributes-and-streams) of both.
  If such directories part while a program is writing a file that both have, both get the whole save. Until the program lets go, its site shows
  the file only in the directory where it is being written. It stays there alone if the other directory has become less private.
- Two members of a group making [the same folder](../docs/conflicts.md#a-groups-folders).
- Two sites setting the same mode, owner, time, access list or Windows flag. The later one holds, one field at a time, [unless the file changes hands](../docs/conflicts.md#what-was-private-stays-private).
  If either site has an access list there, the two modes are merged, from [level 4](../docs/upgrades.md) on: each changes only the bits that its user changed.
  But a later change that takes rights from anybody leaves others no more than it meant to, and the group too unless it took only from others.
  One that lets more people write drops a set-user-id bit that it did not see.
  From level 5 on, set-id bits and capabilities are only for the bytes that their author saw: a save at another site takes them away, as a write does on one machine.

### Extended attributes and streams

A value of a `user.` attribute or a Windows stream ends only when somebody who has seen it replaces or removes it. If there are several, the later has the name, and each
other is a copy such as `user.note (conflict 48213907)`. The number comes from the value, and is the same everywhere. Copies do not count towards a file's 128 KiB.

`getfattr -d` and `dir /r` list the copies. Removing the last, as with `setfattr -x`, closes the record. `hawser resolve --dismiss` closes it and keeps them.
Until the fleet is at [level 5](../docs/upgrades.md) there is no record, and a value beyond 16 copies or the 128 KiB is dropped.

### A group's folders

Two folders of one name that differ only in their owners show as one, if each owner is in a group that has all the owner's rights there. That is so with mode 2770 or 2775, or
an access list that gives as much. The first one's owner is shown, and nobody can do more than before.

- Membership is noted when the owner makes the folder or sets its rights, on the mount or through Samba, at [level 3](../docs/upgrades.md). A folder that is older, imported, or made by root does not merge in this way.
- Nor does one that is sticky, was made in a sticky folder, or has a Windows list (`--windows-acls`).
- The shown owner's `chmod`, `chgrp` or `setfacl` reaches only their own part, so the other becomes a conflict copy. Root's reaches both. To make them one owner's for good, root runs `chown` first.

### What was private stays private

- **Each version has its own owner, mode and access list.** A conflict copy keeps those that it was saved with. If another user replaces your
  file while you change its mode, your change is for your version, and theirs keeps its own.
- **The sticky bit holds between sites.** In such a directory, a file that replaces another user's is a new file, and not the next version of theirs.
  If they have meanwhile moved theirs, they keep it, with a `move-delete` record, and the new one stays where it was put.
- **A change of owner admits nobody unseen.** If root gives a file or directory away while another site changes its mode, group or access list, the former owner's
  change can only take rights away. It may end up closed to all but its new owner, who can open it again.
- **Work stays behind the directories that protect it.** Say that you move `bid` into your home, or close it with `chmod 700` and save
  something in it. If somebody who could not have got there has meanwhile moved `bid`, or a part that you saved in, theirs is the move that is
  skipped, whichever came first. A move by somebody who could get there stands, and your save follows it.
- **What you removed stays removed when you open up.** Say that you delete a file in a closed directory, or save a cleaned version of it, and then open
  the directory or move the file out. A site that still shows the old version, because the new bytes are on their way, lets only root and those
  who [could surely reach it before](../docs/history.md#who-may) open it. Others get `EACCES` until the new version lands. The same happens if you only change whom the directory admits.
  It also happens if another site changes the file's own owner or readers without having your new version, from the moment that it hears of your save. [Until then it cannot know](../README.md#known-issues).
  A file that [a crash or a backup of its whole site had caught](../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) is closed likewise, if a site that did not have it has opened its directory up. Saving it again ends that.
  So is a private file that a crash has left half rewritten, if it is opened up before its next save.
  If those old bytes go on as another file, such as a `.bak`, or are put back, that is closed to all but its owner. If they were withheld from the owner too, it becomes the file of whoever saved them, or root's.
  If the new bytes are unsaved on a node that is paused, cut off, dead or full, each private file that is open there and has been written over or mapped is kept
  for root, and for the owner that it then had if they could reach it, until it is next saved. If that node also holds a version that it had not finished, opening up fails with `EBUSY`.
- **`Quarantine/`.** If two people have each taken one directory to a place that is closed to the other, neither is safe for the other's
  work. It goes to `Quarantine/` at the top of the tree, which only an administrator can enter, with a `move-move` record for each. So does a
  directory that cannot go back because that would close a loop. Namesakes do not merge there. The administrator sorts it out with `mv`. `Quarantine/` shows only while something is in it.

### Settling a conflict

Name a conflict by its path, its copy's path or its `--id`. The id is safest: it names nothing once either version, or either path, has changed.
A path is refused likewise, for any choice but `--keep both` or `--dismiss`, unless your last `hawser conflicts` on that node, since it started, showed the conflict as it is now.
A choice that would move, replace or delete an SQLite database is refused while a program at your site uses it with a log or a journal.

This is an ordinary change. It works while the link is down, closes the record at every site, and needs the permissions that
doing it by hand would. To dismiss a record you must be able to remove the thing that it is about. The version that you do not keep
stays in the [history](../docs/history.md). If a program still has it open and then saves, that save [is never lost](../docs/semantics.md#versions-from-other-sites), as if another site had settled it.

**If two sites choose differently, each still has what it kept**, and a conflict is open again. For that, `--keep` saves what it keeps once
more, with the same bytes and time. So if another site is editing the file just then, what you kept becomes a conflict copy.
Such a copy is named after the site that kept it. `hawser conflicts` and the console say who wrote it.
It refuses to keep a file that is [closed until it is saved again](../docs/conflicts.md#what-was-private-stays-private), since that save would open it up. If a file is closed because it
has been saved over in private, it is not saved again either, and the newer version replaces it.

### Conflict copies

The name says which site it came from and when, by that site's clock. It keeps the extension, so the same program opens
it. A name that would pass 255 bytes is shortened, and a real file of the same name takes precedence. A copy of one of git's references has `_`
for each space, so git lists it as a branch or tag.

- However often you saved while cut off, you get **one** copy, with your last save in it.
- Ordinary commands settle the conflict too: delete the copy, rename it, or move it over the original.
- Deleting or moving the original does not make the copy jump into its name. That fixes the copies under the names
  that you saw. Saving the original keeps it under its name, whatever order the primary settles on. A copy stays until
  you remove it, even if you save the same bytes as the original. Only [lock files](../docs/conflicts.md#lock-files) differ.
- Deleting a copy keeps the original, and deleting the original keeps its copies. A delete at another site that has not heard of that is
  undone, with a record. So if two sites each delete a different side, both sides stay. That can happen without anybody disagreeing:
  while the two are tentative, sites can differ on which is the copy.

### Appending at two sites

That holds for `O_APPEND`, and for a Windows program that writes at the end of a file which it has opened only for writing. An append goes to whichever side has the name, and so
may make another copy, if:

- its program has read that version, or the file is locked;
- one of the copies has been read on that node since its last append. So `cat COPY >> log` adds the copy to the side that you see;
- it repeats a line from the last 256 KiB of a copy, or is longer than that. So a log whose lines recur gets more copies;
- its node has not appended to the site's own side in the last ten minutes, or has restarted since;
- the other side has been rewritten, or has other rights;
- another program at the site is appending at that moment, or the append is saved without `fsync` or `close` while another side has the name.

Any other append can change which side is the copy. So after a merge, delete the copy by its full name, not by a pattern.

### Programs that save by replacing the file

Most programs do not write into a file. They write a temporary one and rename it, or move the original to `.bak` and
put a new file in its place, or delete it and make it again. If a *new* file takes a name that another file has, or that the same
user emptied in the last 2 seconds, Hawser takes the whole sequence for what it is: a new version of the same file. It follows a
rename made elsewhere, and in a conflict it is the real name that gets a copy. Each backup is a new file, so one that you rename keeps its bytes.
In a fleet that ignores case, a save under another spelling of the name is no move, from [level 5](../docs/upgrades.md) on.

A file is new if the user who renames it created it at this site, it has had no other name, and it is still open or was closed
in the last 2 seconds. How long the writing took does not matter, and time for which your node kept its programs waiting does not count.

### Renumbering and swapping

Every other rename is a move, and the file stays the drawing that it was. After `mv s2 s3; mv s1 s2`, or a swap by way of a third name or with
`RENAME_EXCHANGE`, another site's edit of `s2` follows that drawing to its new name. A file that a move replaces is deleted: it stays in that
name's [history](../docs/history.md), and comes back with a record if another site has edited or moved it.

A slow program's rename to its backup looks just like that. So an edit that has followed a move which it had not heard of also gets a conflict copy under the name that it was saved with:

- if a program that had read the file under that name puts a file of its own making there, however much later, and even if that has gone again;
- if it had such a file ready under a temporary name, beside the old one or named after it, when it moved the old one, even if it never puts that in place;
- if a program that knew another version deletes the edit;
- or if a program that has not read the edit replaces or deletes it, and the old name has another file, or gets one within ten minutes. This is for scripts that use `mv`.
  Deleting both files leaves no copy, unless a file comes to either name in that time.

The copy shows a moment later, or for a delete once the site has stopped deleting, a minute at most. An edit that was made after the move had arrived gets none.
One that is deleted and gets no copy has [a lasting record](../docs/conflicts.md#unread-work), even if the program that deleted it had read it, as `gzip` does.

Two kinds of rename still make a version, although the file is not new: a conflict copy put in its original's place, and a file that a
[stale editor](../docs/conflicts.md#a-drawing-that-was-open-all-along) puts over a version which it has not seen. That includes a version which the editor
has just deleted or renamed to a backup's name, if the editor's user created the file that takes its place.

`mv s1 s2; echo cover > s1` could be either: it is also how a program saves `s1` and keeps a backup. Hawser takes it for a save, and whatever
another site has done to `s1` meanwhile leaves a record. An edit becomes a conflict copy, and a delete is undone. A rename or a change of
attributes goes to the new file, with a `change-replace` record that names the old one. That last record is left out if the old file is gone again
at once, or has a backup's name: one that ends in `~`, `bak`, `.backup`, `.old`, `.orig` or `.tmp`, or is numbered like `hull.0001.rvt`.

### Unread work

**Whoever replaces or deletes another site's version without proof of having read it leaves a conflict copy or a record.**
That includes a version which your site has saved on top of another site's, one that has followed another site's move, and any conflict copy that has been moved over its original.

| What your node knows of the program | Saving over the file leaves | Deleting it leaves |
|---|---|---|
| It has read all of this version through one descriptor, or saved it | nothing | nothing |
| It has read only [an earlier one](../docs/conflicts.md#a-drawing-that-was-open-all-along), even if it has opened this one, read up to half of it or copied it to a backup, or the node has restarted; or it saves through a descriptor of one | a **copy** | a **lasting record**, which becomes a **copy** once it puts a file there again |
| Anything else: it has not read the file, another process read it, it is hidden, the node has forgotten, or its reading may have been for a backup or [a preview](../docs/windows.md#what-users-see) | a **lasting record** | a **passing record**, which is or becomes lasting if this site puts other bytes where it was |

So `cp`, `rsync`, `git checkout`, a build and a shell's `>` leave records, and no copies. `sed -i` and an editor that has just loaded the file leave nothing.
It makes no difference whether the file or its folder was moved aside or deleted first, as in `rm -r hulls; cp -r new hulls`.

| | A lasting record | A passing record |
|---|---|---|
| Who has it | Every site, from [level 5](../docs/upgrades.md) on | The site where it happened |
| It is listed by | `hawser conflicts`, summed by folder; `.hawser/status.txt`; `hawser unread`. `hawser status` counts those of all users | `hawser unread` |
| The version is kept | Until somebody settles the record, whatever the [retention](../docs/history.md). Sites that have its bytes keep them, even on a full disk | As any in the history |

That works while the link is down, and holds at every site. You can settle the records of versions that [you may restore](../docs/history.md#who-may).
Records take room until then, so dismiss those of a shared build or mirror now and then. A deleted file stays in the history while any of its versions has one.

`.hawser/unread/` at the top of the mount or share has the files that you could settle, read-only, in their folders and under the names that `--keep both` gives. It may be five seconds behind.
`hawser conflicts --json` lists no records. With `--with-unread` it prints an object: the `conflicts`, and `unread` with each folder's `path`, `count`, `bytes` and `latest` few.

`hawser unread [PATH]` lists the latest 10,000 that this site has left, and `--all` adds other sites' lasting ones. With `--json` it prints `complete` and `versions`, each with its `path`,
its `version` as in `hawser history`, who `replaced` it, and whether it is `lasting`. Beneath a directory that you cannot list, give a path.
A record is not listed while the file has those bytes again.

### Details of unread work

- To patch or truncate a file, or move another over it, is to save over it. Any other move, or an append, leaves nothing, and so does an empty file.
- To give a file [a backup's name](../docs/conflicts.md#renumbering-and-swapping) counts as deleting it, and so does replacing the last backup by that. A lock file, and SQLite's files beside a database, get only passing records.
- Deleting a conflict copy unread leaves a lasting record, whoever saved it: the name can pass from one side to the other. `hawser resolve` and `hawser restore` leave only passing ones.
- A save of the same bytes leaves no record, but a copy if the table asks for one and the file was written in place.
- To read over half of a version, or all of it in parts through several opens, or before the node restarted, is no proof. A program may patch the bytes that it has read through the same descriptor.
- The reading must come before the program opens the file for writing alone, or renames it to a backup: `sort -o` and Python's `fileinput` leave records.
- Below level 5 all records are passing, and a program that deletes a version after reading an earlier one leaves a copy at once.

### A drawing that was open all along

You open a drawing. Another site's version arrives. You save, without ever having seen it. That is two edits of the same
version, even though no link was down, so it is a conflict: **your save takes the name**, and the version that you did
not see becomes the copy. If two people go on saving like this, their versions trade places; there is still one copy.
That is only for programs that write the whole file. A patch, an append, or the rotation of a log never replaces a copy, nor does a rename of any file but a [new](../docs/conflicts.md#programs-that-save-by-replacing-the-file) one of the program's own making. Nor does a program's first save after its node has restarted,
unless it has read the file again. A copy that has given way to a file which stays empty comes back. If the program renames the drawing, all this holds under the new name.

A program may take any time between deleting the drawing, or moving it anywhere, and putting the new one in its place. The version that it did not see comes back
as the copy then. If the program only renumbers, so that the version stays and somebody else's work takes its name, there is no copy.
Any process of the same user or of root, on any node, may remove or empty the drawing for it. An append to the emptied file counts as putting the new one in its place.
A process on its own node, such as `mv`, may also rename the file that it has written into place.
A program that saves a whole directory, by putting a new one in its place and deleting the old, leaves the copy beside its new file of the same path.

These leave [a lasting record](../docs/conflicts.md#unread-work) instead: a rename into place on another node, and a save through a symbolic link that now leads elsewhere.

If your program saves through a descriptor that it opened before the other version came, and that version has another owner or other permissions, your
save is the one that becomes the copy, unless you are that owner or root. The descriptor gives you no right to the other file.

The drawing is known by its directory, wherever that is moved, and by its path. So the same holds if another directory has taken the place of the one that you loaded from.

It makes no difference if somebody at your own site has saved on top of the other site's version meanwhile. That work is new to you too, and becomes the copy.

Another site's file is new to you even if somebody at your own site has moved it to the name, unless your program did so itself.

Otherwise there are no conflicts within one site. Its nodes act as one machine, and the last save wins as it does on a local disk.
One exception is [a truncation or an unsaved write that another node's save has overtaken](../docs/semantics.md#several-nodes-of-one-site); programs that then patch the file in turns, without reading it, make no more copies. Another is a new file whose
node was [given up before its first save](../docs/semantics.md#versions-from-other-sites), and whose name was taken meanwhile.
The last is your own site's side of a conflict with another. If the name passes back to that after you opened the other side, your save keeps it as a copy.
So it does with any other version, if another site has deleted or moved the one that you opened, or if that was another site's and has been forgotten since. But if you opened another file, which your site
deleted, and no other site has saved under the name since, the last save wins. What you overwrite is then in the [history](../docs/history.md), with [a record](../docs/conflicts.md#unread-work) if it holds another site's work.

### Lock files

AutoCAD, Rhino, Office, SolidWorks and LibreOffice mark an open document with a small file: `hull.dwl`, `hull.dwl2`, `hull.3dm.rhl`,
`~$hull.docx` or `.~lock.hull.odt#`. If two sites make one at the same time, it gets a conflict copy like any other file, which tells
you that both have the document open. But here the copies **go when the original is removed**, unless they are over 4 KiB. So nothing is
left once both programs have closed, and the first to close takes the other's mark away too.
The same goes for Emacs's `.#notes` and, whatever its size, vim's `.notes.swp`. Each copy that goes in this way has [a lasting record](../docs/conflicts.md#unread-work), in case it was somebody's work.

### Files in use

A file gets such a *notice* once it has for half a second been open for writing, on the mount or through Samba, or had an exclusive `flock`, a lock file or vim's swap file.
Reading and appending do not count. A notice lapses within half a minute of its site being cut off or its node stopping. Lock files from before a node's restart give none.

A program that opens a guarded file for reading and writing, while another site has a notice on it, gets `ETXTBSY`, or through Samba a sharing violation.
So it does after the notice has ended, while that site is within reach and its save is on its way. `hawser fetch FILE` hurries that.
It can still open the file read-only. Nothing waits for a link, and these are not refused at a first try.

Many programs answer a refusal by making the file afresh. So a process that was refused cannot open the file to overwrite it either, until it has opened it for reading,
or the notice has ended and 10 s have passed.

Behind Samba a client's connection counts as one process, so a machine that has previewed the file is not told.

A user has at most 512 notices on a node, and a site 8,192. They take about a 300th of a link at most, the latest first. So a vessel that has just come back needs
a minute or two to hear of thousands of older ones.

### While a version is on its way

- A change waits only for bytes that its author had. So a vessel that sails with its bytes hides nobody else's work.
- A file that another is [moved](../docs/conflicts.md#renumbering-and-swapping) over stays until that one has arrived. So does the original of a conflict copy that was renamed.
- Rights apply at once, and so does making or moving a directory. A removed directory stays while something in it does. If another has taken its name and they do not merge, it shows as a conflict copy meanwhile.
- An edit of what stays is a conflict, as at a site that was cut off. Whoever could not reach a file when it was deleted can neither list, open nor rename it.
- `hawser status`, `hawser status PATH`, `status.txt` and the console say what is not shown, and whose bytes it waits for. `hawser fetch PATH` hurries those.

Below [level 5](../docs/upgrades.md) a change waits only for the files that it moves or makes, and another site's change to one of them ends the wait. Revisions, archives and units need that level.
Nor is the order kept at a site that [rejoins](../docs/fleet.md#rejoining) by taking the fleet's state.

### Revisions and archives

If a site saves `hull_v2.dwg` and then deletes `hull_v1.dwg`, the delete waits for the new bytes. Which file has replaced the old one is a guess, and a wrong one shows a delete late, or too early.
It is one that the same site saved in the ten minutes before:

- An archive beside the file or one of its folders, and named after that, such as `survey.gz` or `voyage.tar.xz`. It must be closed before the delete, which `tar --remove-files` does not do.
- Or the new file with the most similar name, in the same folder with the same extension, or anywhere under the same name. At most eight files wait for one.

### Units

But if two sites change one **shapefile**, one site's parts keep all the names, and the other's are a whole copy with one stem, which opens. Settle each part in the same way.
A part that only the losing site had, such as an index, keeps its plain name.
