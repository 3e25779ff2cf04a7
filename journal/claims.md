# A save claims its name; it does not move the other versions away

This changes the starting design, and keeps what it promised to users.

## The problem

The design had a stale editor's entry *move* the unseen version to its conflict name, and had every save at a contested
name *pin* the copies, which is a move too. The simulator passed that, and so did tests with two editors taking turns.

The promise checker did not. With four sites' editors saving the same twelve drawings, a drawing's name was missing in
50 to 160 reads of each run, 3 to 15 superseded versions stayed behind as copies, and there were names such as
`plan (conflict from terne …) (conflict from skarv …).dwg`.

## What we tried

1. **Hold the name until the fork lands** (a055924). Our guess was late bytes: the move needs none, so it arrives first.
   That was one cause. The checker still saw 56 and 91 missing names in the next two runs.
2. **Claims** (f822fca). The other cause was concurrency. Two sites each hold the name, each moves the other's version
   off it, and both moves succeed. A third site's save then forks from a version that is at a conflict name by now, and
   lands there. Moves do not commute, and a save should never have depended on one.

   Now every version goes on wanting the name. A save at a contested name marks its version with its timestamp, and the
   latest claim holds. That needs no order, so commits do not change it. The claim is on the version, so it takes effect
   at a site when the bytes do. Whatever arrives in whatever order, something has the name. Three runs: no name missing.

The calls still pin, as before. When a draft's net effect at a name is only a new version, one step undoes its pins and
claims instead, provided that this leaves every shown name as it is. So `rm` and `mv` still fix the copies' names.

## What that uncovered

Those three runs still lost one save and left four needless copies. We found three causes (1d45b3e):

- A save that took its name back through an open handle ignored what its process had read.
- A save was never stale over a version from its own site, even one on the other side of a conflict.
- An open used the inode's name at that moment, which another site could have taken since the lookup.

Six runs without faults then passed.

## A save lost by way of the backup's name

Later the checker found one more (seed 5002). An editor moved a version that it had not read to `plan.bak`, so that version became its basis
for *that* name. The save then recalled it, and it stayed as a conflict copy of the drawing. At the editor's next save the backup was another
site's, so the editor was stale there, and its "own copy" was replaced as usual: the drawing's copy. An own copy must now be a copy of the name being saved.

The random histories could not see it, as they forgive whoever *could* have seen a save. So the simulator now has the checker's exact test too
(`sim/tests/all/editors.rs`): four editors, one drawing, and only the versions that nobody built on remain. Writing it showed that the
simulated handles differed from real ones in two ways, and one small bug: a copy's tag changed when a draft was sealed. 2,400 of its seeds passed after that.

## The last pins

Seed 8059 left one version twice and a superseded one as a copy of a copy. I had guessed at the rule for an editor's own copy, and was wrong.
A full disk had refused all of a save but its truncation, so the new version was empty, and so was a conflict copy. They would have merged,
the copy would have vanished under the user's hands, and so the save fell back on pins. Those moved one of two forks that were merged elsewhere.

With saves of common bytes added to the editors' test, 24 of 1,200 seeds failed, and in about half of those **the drawing lost its name**. One needed no
such save, only AutoCAD's backups. Every failure came from a save that pinned, so now none does:

| When a save pinned | Now |
|---|---|
| Its bytes equalled a copy's | Its claim says that it stays *apart*, and it merges only with versions saved with it. Letting the copy merge was simpler, but `cp copy f; rm copy` would fail. |
| It displaced merged files, and named the copy after the wrong one | The copy is named as a listing would name it |
| It was followed by `touch` or `chmod`, as Samba's saves are | Any call that leaves the name filled takes its pins back, if no name changes by that |

After that 3,000 seeds passed, and one in the next few thousand did not. A commit changed a copy's tag between the two renames of a save, so taking the pin back
would have renamed the copy, and it stayed. A version was then shown twice. It needs merged forks too, and loses nothing, so it was [fixed only later](bugs/commit-between-renames-shows-version-twice.md).

Thinking about merged forks showed another fault. A save on *k* of them writes to each, and *n* sites that save the same bytes at once leave *nk*,
again merged: a script run at three sites would make 3, 9, 27 forks of its output. A true join of versions would end that, but needs a second parent
in every rule. Instead a save keeps four forks and deletes the rest, by the ordinary rule, so their number is bounded by the number of sites.

"By the ordinary rule" was a mistake. A delete gives way to a move, so if another site renamed or pinned the file just then, the fifth fork came
back with the bytes that had been overwritten (seeds 12896 and 17666; resolving made five forks common). Writing each fork before deleting it would
need no new rule, but the dead forks of *n* sites would grow with *n*². So there is now one more operation, `Absorb`. It dismisses a version wherever
it has gone, no move revives it, and it leaves no record.

## What it costs

A copy is labelled with whoever last saved or placed it, so its name changes if its author, still unaware, saves it on a
later day. A claim made at sea can take a name from a committed file when the vessel returns, as the move could.

## The lesson

The simulator's editors were rarely stale at the same moment, and its reference shared the design's mistake. What found
it was a check that knew only the promise: a file that nobody deleted has a name.

## A save no longer pins

Every call pinned, a later step took the pins back if the name was still filled, and a third undid that if any name had changed by it. Sealing pinned a draft's own copies through the
same steps. With a copy held open and a stale editor in one draft, the second step took back what sealing had just pinned, the draft was due, and so it was sealed again: **for ever**,
on every node, and again at each restart. Three ordinary saves did it.

Some 500,000 seeds had not. Their users seldom touched a copy, and hardly ever kept one open. One seed in six now works on little but files that are in conflict, and on the old code
seed 5813 overflows the stack. (A thread that overflows ends the process, so each now carries its seed as its name.)

Now each call says which it is. One that takes a file away pins. One that saves claims, and pins only a copy that it writes or that is itself a draft. Sealing pins directly, and
calls nothing that seals. One undoing is left: the first rename of a save by replacement cannot know that it is one, so when the file is recalled, the pins of that rename go back with it.
We weighed letting a vacated name count as held instead. That puts a lookup of vacancies into every listing.

## `hold_back` stays

It looked like a leftover from when saves pinned. So we switched it off, after the change above, and 107 of the first 1,170 seeds broke `LateBytes`. Copies are still pinned, saved, moved and
deleted. The site that *made* the copy shows it under the real name for as long as it lacks the other version's bytes, and without `hold_back` it would show no drawing at all until they came.
