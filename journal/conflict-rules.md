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
