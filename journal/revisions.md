# Keeping the old revision until the new is here

The guess is still made, but by the author, and the delete now waits as [any entry does](arrivals.md).

## The problem

Bergen saves `hull_v2.dwg` and removes `hull_v1.dwg`. The delete is a few bytes and the drawing is megabytes, so a vessel whose link dropped in between had neither, perhaps for weeks.
Nothing in the log ties the two files together.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Every delete waits for all that its site saved earlier | One large file would hold back a whole office's deletes, lock files among them |
| The deleter names the revision, in a new operation | It has to guess too, and its guess would be in the log for good. Old logs and older sites would gain nothing |
| The receiver guesses, from an index of incoming files by folder and name | Two more rows to write and delete for every file of a catch-up |
| The receiver guesses, from a ring of the last 4,096 files that came without bytes | Chosen: a row for 32 files, and read only by a command in which another site's delete takes effect |

The old file is frozen, as for a lock, so the rules are untouched. Its rows are apart from those of other frozen files, which every command reads.

`rm -r pkg; mv pkg.new pkg` needs the match by name alone: the deletes can arrive before the move. The removed folder then stays for its files, and merges with the new one. If their rights
differ it would take the name instead, so a kept file gives way to any rival, of its own or of a folder that it keeps. In that case the vessel does have neither.

## Wrong at first

- The deleted file had been a newcomer itself, and had the most similar name of all. So nothing was ever kept.
- We took it that a save is logged before a later delete, since a new file lingers for 0.25 s and a delete for 2. But `rmdir` seals its deletes at once. It now first seals the user's new files of the same names.
- A file was kept beside the conflict copy that its bytes had just gone on as.

## Evidence

`tests/defects/wishes/delete-outruns-replacement.sh`, `tools/sim/tests/all/revisions.rs`, and the simulator's seeds from 2^52 on. 2,000 passed before the change to `rmdir`, and 300 with the last change.
**What the ring costs a catch-up was not measured.**

## Tried by somebody else

On real fleets, with the link paused by `hawser link`. One fault: [a rename undid the withholding](bugs/renamed-old-revision-leaks.md).

These held: saving over the kept file, appending, `sed -i`, renaming, `chmod`, deleting and making it again, writing under a lock while the revision lands, and removing or adding to its folder.
The wait ended when the revision was deleted, emptied or declared missing, and `hawser wait` returned. It outlived a restart of three nodes. A stranger could not read or truncate the file after its folder was opened,
given away or moved out, on the mount, nor read it through Samba.

Two blemishes stay. A file of the same name anywhere outranks a revision in the same folder, so one such file left most of seventeen old ones unkept. And `hawser status` of a kept folder says that nothing is on its way if the revision is elsewhere.
