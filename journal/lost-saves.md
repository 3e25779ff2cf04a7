# When a site loses the only copy of a save

The voting described here has been replaced by [missing versions](missing-versions.md).

## The problem

Entries travel ahead of bytes. If a site then loses all its disks, or is restored from a backup, the fleet knows of versions that
nobody can supply. Every site wanted them for ever, and `hawser wait` never returned anywhere. The promise checker showed it in five
seeds of five, as soon as it destroyed a site that was in the middle of saving. The simulator could not: its restored sites kept their bytes.

## Options

Compared on paper; only the last was built.

1. **Give up after a time.** Wrong: a vessel that is away for three weeks may hold the bytes.
2. **Leave it to an administrator.** A restored site does not know that it was restored, and nobody would know which files to name.
3. **The author asks every site over the links.** That needs its own relaying, signatures and retries, and a memory that outlasts a gateway.
4. **Sites answer in the log.** The log has all of those already, and the simulator runs it. Chosen.

## How it works

A site that wants a version which it saved itself has lost it, and logs `Lack`. Any other site that lacks the bytes on all its
nodes then logs the same, with the depth of the newest earlier version that it has. A site that has the bytes says nothing, and supplies
them as usual. Once every member has spoken, the one with the newest earlier version saves that again, with a `lost-save` record.

The first idea was to let the primary put the last stored version back. That would drop a later save which had reached an office but not the primary.

## Costs

- The file stays incoming for as long as any member is away, and until its author returns or is retired.
- A new file of which no site has any version is deleted. No other site ever showed it, and it has no record but a line in the nodes' logs.
- Each site logs one small operation for each such version, also when some other site turns out to have it.

## A backup of a busy site

A backup holds drafts, which were sealed in the future that the site forgets. It cannot tell a restore from a crash, so it seals them again.
The checker found nine doubled or returning files from one backup. We first wrote that down as a limit, since nothing was lost. That was too
easy: in four of eight further trials the backup fell between a save's two renames, and the *committed* drawing ended as `plan.dwg~`
at every site, where the next save would overwrite it.

| Option | Why not |
|---|---|
| Keep those drafts unsealed until a peer has been heard | Any call on them seals them, and the first peer need not have the forgotten entries |
| Seal them under their old ids | The forgotten future may have used those ids for other bytes |
| Let the rules skip such a rename | The outcome would depend on the commit order |
| **Withdraw afterwards** (`tree/src/local/life.rs`) | Chosen. When one of its own entries comes back, the site deletes its unchanged twin of that version, and undoes a rename that the entry shows to have been the first step of a save. |

A temporary file that never reached the log has no counterpart, and remains, as it would after a crash. A second cold start before
the entries return forgets the renames.

With that, 8 of 10 trials passed, and no drawing lost its name. The other two kept one needless copy: the draft was saved over just after the
backup, so its twin never reached the log. For a few minutes we had the checker allow that, which a review rightly called a loosening. Now such a twin
is withdrawn too, but only once the later save's bytes have landed: until then it may be the newest save that survives.

## A rename that was sealed twice

A backup held a draft that had renamed `a` to `b`. The program went on to `c`, and the log got one move, from `a` to `c`. The restored site
sealed its own, and one of the two was skipped, with a `move-move` record although one program had done it all (seeds 9031 and 9038). The
restored site now moves the file on to the later name if need be, and closes the record. A file that was renamed and then *deleted* in that
draft still comes back, with a `move-delete` record.

Seed 10116 showed the same rename bringing a file *back*. The forgotten life had deleted it within the same draft, so the log had a delete from the old
name, and then the restored site's move, and a move beats a delete. When such a delete comes back, the site now deletes the file again from the name that it gave it. It does so
even if the file is gone at that moment, since the committed order may be the other one. A story with the seed's three calls failed before the change.

## A save that withdrawing lost

Making busy backups common in the simulator found a lost save at seed 15606. A file had been closed twice and was still open at the backup, and only its
first content was sealed before the disks were lost. When that came back, the restored site took it for a *later* save than its own copy of the second, and
withdrew that. It now remembers what each draft would have sealed, and keeps both.

Two more came from the same seeds. The first fix for a rename sealed twice looked only at the first move to come back, and the record appears when a *later* one does
(seed 9206). And a site restored twice over could show neither a save nor its twin until it had fetched bytes that it already had (19187).

And a third lost save: a site that had been restored, and then restarted with a draft, took a save from its *first* forgotten life for the successor of that draft.
Only a save of the same origin now counts as one. Withdrawing a twin whose bytes differ has thus lost a save twice, for the sake of one needless copy. If it does so again it should go.

## A save that came back was not a stranger

An editor at a restored site read the old version, the site's own later save came back from the fleet, and the editor overwrote it (seed 9534). Only other sites' versions
counted as unseen. One that has come back now does too.

A twin that had been withdrawn also came back, with two needless records, when its file's later rename returned in a later batch: the delete then named the wrong place. It is now repeated.

## Withdrawing has gone

It lost a save a third time ([resolving.md](resolving.md)), so the sections above are history. A draft that is sealed twice now meets itself under the ordinary rules, as if two sites had made
the change: equal bytes merge, equal moves and deletes are no conflict, and anything else is a copy or a record. That took out 200 lines, two tables and a flag on every slot.

One case was not harmless: a backup taken between a save's two renames. The first, sealed as a move, took the save that came back to `plan.dwg~`. Now a site that starts cold seals a drafted
rename *to a backup's name* as a delete and a new file, which is what the finished save would have made of it. The names and bytes are those that the call left. Doing so for every rename would have been
simpler, but then a plain crash would part a renamed file from another site's edit. With a backup's name that we do not know, the drawing ends under that name, beside its own backup and so with a record.

The price is paid only when all of a site's disks are restored from a copy that held a draft, and the file was touched again afterwards: one copy or one record, or a new file that is back after it was deleted.
`sim/tests/all/saves.rs` has each case.

Whether a version of the site's own has *come back*, and so is new to its editors, used to be noted as entries arrived. It is now read from the last serial of each life, so it holds however the version came.

## Drafts in doubt

The first option in the table above has since been built, with what it lacked: entries say which drafts have been sealed. See
[busy-backup-brings-deleted-file-back](bugs/busy-backup-brings-deleted-file-back.md). A draft now meets itself only where the site cannot wait to find out.

One narrow kind of taking back has since been built on that word, [for a new file that had been deleted](bugs/restored-site-repeats-unheard-draft.md). A wider one [failed](bugs/restored-site-leaves-needless-copy.md).
