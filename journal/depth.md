# A limit on depth

## The problem

Moving a directory walks its ancestors, to see whether it closes a loop, in the one thread that applies a site's commands. Depth had no bound, so one user who
renamed directories 20,000 levels down made everybody's saves wait for seconds.

## Options

Refusing a deep `mkdir` is not enough: a tree can be built from the bottom, by moving it into a new directory again and again. A rename must know the *height* of what it moves.

| Option | Why not |
|---|---|
| Walk what is moved | A project of a million files would stall the site by itself |
| Remember the greatest height that each directory ever had | One user could then keep a shared directory from being moved, for ever |
| A row for each directory, sorted by height | Removing a deep tree scans over its own tombstones |
| **Each directory counts the directories in it by height** | Chosen. One read and write for a `mkdir`, and more only while the parents' heights change. Heights stop at the limit, which bounds that. |

The limit is 512, and holds for local calls only. Entries are never refused for it, so concurrent moves can add up to more. Nothing can then be made or moved deeper there, and anything can be moved up.

Every walk towards the root also goes through `Ascent`, which panics at a cycle instead of going round. That needs no count, so it cannot be wrong about an honest tree.

## Measured

Another user's one-byte save, while 100 threads rename directories, on a busy machine and a development build: 7 ms with nobody renaming, 37 ms with the
directories 7 levels down, and 349 and 458 ms at the limit. So the limit still lets one user slow the others, though no longer stop them.

## What is left

Somebody who controls two sites can stack trees by concurrent moves, 512 levels a move. Calls on files down there walk all of it.
