# Which renames are saves

## The problem

Any file that took a name within 2 seconds of another's leaving it counted as a new version of that other. So `mv s2 s3; mv s1 s2` made the hull a
version of the engine drawing. Another site's edit of the engine became a conflict copy of the hull, `resolve --keep copy` then replaced the hull, and another
site's rename landed on the wrong drawing with no record at all. Users found this. The simulator could not: its check *demanded* it.

## The rule

Only a *new* file that takes a name is a version of what was there: this user created it, it has had no other name, and it is open or was closed in the
last 2 seconds. Every other rename is a move, and what it replaces is deleted. Two exceptions keep older promises. A conflict copy that takes its original's name
is a version of it, or `mv copy f` at one site and `rm copy` at another would lose both. And a stale editor's rename never removes what it has not seen.

## Who knows that a file is new

| Option | Why not |
|---|---|
| The file is still a draft | A large file is sealed at its first `fsync`, and any file 250 ms after its close |
| The mount remembers | It misses a file written on one node and renamed on another. And a failover between the close and the rename would turn a save into a move, which takes another site's edit to the `.bak`. |
| The tree, by the wall clock | The same failover, and clocks that jump |
| **The tree, by the drafts' clock** | Chosen. That clock stands still while the site does. It costs some 20 bytes in the record of a file made here, and ticks for 2 s after a new file is closed. |

The tree hears of no close that follows an `fsync`, so the mount adds one bit to a rename: it has only just closed this file, by [its stopwatch](stopwatch.md).

Two seconds is short, and we would have liked five. But a person who creates two files, waits for them to reach another site and renumbers them takes 2.7 s in our own
reproduction. The price of the short window: a program that pauses for longer between close and rename deletes the document and moves its file in. A concurrent
rename is then a conflict, and a site that lacks the bytes shows no file until they land. We wrote here that nothing is lost, which was [wrong](stopwatch.md).

## The calls that could be either

`mv s1 s2; echo > s1` is a renumbering, and it is also how Emacs saves. We take it for a save. A concurrent edit or delete left a record already; a rename or a `chmod`
went silently to the new file.

- Logging the rename and its undoing leaves a record in one commit order and none in the other.
- Taking it for a move sends a concurrent edit to the backup of any program whose backups we do not recognise, silently.
- So the save logs one more operation, `SetAside`, with the place and attributes that it saw. A change that came before it differs from those, and one that
  comes after it names a version at or below the one set aside. Both leave a `change-replace` record.

Left at that, each AutoCAD save against a rename would be a conflict, which it never was. So the operation is left out if the old file is gone by the time of sealing, or has a backup's
name. We had [refused to recognise programs](drafts.md#options) by pattern, and still do for identity: a wrong guess about a name here costs a needless record.

## What I got wrong

- AutoCAD's rename of the drawing to `.bak` is now a move, so each save deleted one backup and created another. The backup now becomes a version of the one that was deleted for it.
- Leaving a name used to seal whatever had left it before. With moves that split a save which came just after one. The earlier file now only loses its right to come back.
- The first list of backups' names had only endings, and Revit's saves became conflicts. The tests of real programs' saves found that.
- Who made a file was first kept once for each object. Two forks can both be new (1 seed in 25,000), and a new file can become a backup.
