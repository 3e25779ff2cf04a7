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

## Not saving again was wrong too

The kept version was not saved again while a newer one was on its way, since that outlives a delete just as well. But the newer one may be another site's "keep the copy", written
over the very version that is being kept. The promise checker found that in one seed of four. It is now always saved.

## A name that comes back

Seeds 1700000044 and 45 each lost a version of a disputed document, and left no record. In 44 no save named it as its parent. Running them again did not repeat it, nor did
21,000 saves of a checker with only editors and arbiters. So this is from reading, and is not proven to be their cause.

A stale editor may replace its own site's version, unless that is on the other side of a conflict from what it read. We asked whether the version that it read was still
*there*. If another site had deleted it, without having heard of ours, the name came back to ours and the editor overwrote that. A story of six calls lost the save. The two
sides now stay rivals when another site deletes or moves one (`is_rival` in `tree/src/local/stale.rs`).

Two gaps remain, since a copy there would be a conflict within one site: the version that was read has been forgotten; or it is another file altogether, and our save has a later
timestamp than its delete. The overwritten version is then in the history.

The simulator's exact test of editors now has them resolve conflicts too. Some thousands of its seeds found nothing, before the change or after.

## The kind of a conflict

Two settled sites listed one copy as `edit-edit` and as `same-name`. One had been asked 27 commits earlier, and those only forgot things. The kind was `edit-edit` if the file had
any fork, even a deleted one, and forgetting took the fork away. Only the copy itself and living forks count now, and the simulator checks that forgetting changes no record.
