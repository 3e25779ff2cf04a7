# Resolving a conflict saves what it keeps

## The problem

Two sites that settle one conflict in opposite ways must not lose both versions. That looked free: one deletes the copy, the other moves
it over the original, and the copy survives. But while both versions are tentative, two sites can disagree on which *is* the copy. Each
says "keep the original", each deletes what the other keeps, and both deletes are valid.

## Options

1. **A new operation that names the winner**, with a rule for two that disagree. Every rule, the reference and replay would have to learn it.
   Not built.
2. **Refuse to resolve until the conflict is committed.** A vessel would have to wait for weeks. Not built.
3. **Make the calls that a person would, and save the kept version once more.** A delete already gives way to a save that it has not seen,
   and equal saves already merge. So opposite choices leave both versions, and equal choices leave one. No rule changed. Chosen.

`View::plan` gives the calls. The simulator makes them one at a time, so that every checker sees each; a node makes them as one command,
which first checks that both files are still what was looked at. The only new call closes a record.

## What I got wrong

I first saved again only for "keep the original". A test of all nine pairs of choices, with the sites agreeing and disagreeing on the
original, failed twice. "Keep both" lost its original to the other site's delete; and once that was mended, it lost its copy to the
other site's "keep the copy", which is a save on top of it. It now saves both.

Random resolutions also found an older fault: a restored site that had sealed a rename twice left a forked save under the first name
(`a-save-that-forked-follows-a-rename-that-was-sealed-twice.ron`).

Seven more failing seeds needed a resolution. We had guessed that the three lost saves among them were the ledger's fault, and one was not.

| Seeds | Cause | Now |
|---|---|---|
| 25349 | **A lost save.** A restored site had a new file in a draft, and its user renamed and saved it with the same bytes. It still looked like a twin of what came back, and was withdrawn. A plain rename was lost in the same way. | A call that touches such a draft gives it another version |
| 12896, 17666 | An overwritten fifth fork came back with a move | [`Absorb`](claims.md#the-last-pins) |
| 14560, 21920 | The first call sealed a draft, which let another site's version through. A node dropped the whole command, with a misleading error; but a symbolic link is kept by its name, and the newcomer could have been unlinked. | The command checks again before each call, and says to look again |
| 26538, 40543 | The ledger's fault: a save through an old handle rightly replaced a version with the very bytes that it had read | It counts that as replaced, if the bytes are those |

## The price

If a third site is editing the file at that moment, the kept version becomes a copy beside its edit. The history shows the same bytes twice.
A plain `rm` of the copy saves nothing, since a user who deletes one file should not find that they have written another; so by hand the
loss of both is still possible, and then the history has them.
