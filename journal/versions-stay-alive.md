# A version stays alive until its replacement is shown

## The problem

A site [holds](arrivals.md) a delete until the bytes that replace the file are here. Everything else went by the log, in which the file was gone: fetching, `wait`, retiring, and giving a version up.
Testers showed five ways in which that lost or hid other sites' work. The worst was `git gc` aboard a vessel whose disk then died: every site lost its commits.

## The rule

A version is alive until what replaces or removes it is shown here. `tree/src/shown/alive.rs` says which those are, and `held/stuck.rs` which entries some late versions hold up.

| Who asks | And does |
|---|---|
| The gateway (`wan/src/fetch/stranded.rs`) | Fetches an alive version whose replacement is late, from a site that has it and lacks the replacement. The newest come first |
| `wait` | Awaits those of the sites that it names, here and at the primary |
| The primary, before it calls a version missing | Reinstates the files whose deletes are stuck behind it, 1,024 in a command |
| `site retire` | Counts incoming versions as at risk. Alive ones that are not the newest were counted already, as history |

Nothing that is stored or sent has changed, so all of it works at level 5.

## Options

Only the last was built, so there are no numbers for the others.

| Option | Why not |
|---|---|
| Have `Record::incoming` read the admitted object, and delete the search for stranded versions | The totals and two tables change by the difference between a record's states. A site's leader may be 0.3.0 from one command to the next, and two definitions would make them drift |
| Pin whatever a held entry removes | A returning vessel would fetch every loose object and every backup, though the pack is seconds away |
| Recall each earlier version in turn | A recall that fails asks every peer, and opens the links that a site does without |
| Ask the linked sites, in one question, which of them they have | Built |

## What bounds the asking

A vessel that sails may have replaced any number of its own saves, which nobody else ever had. So a version is sought everywhere only if the log shows that it has spread:
the primary has stored it, another site saved it, or another site's entry is stuck with it. Of the rest, only the primary asks about the newest 1,024, for a minute after each new link.

## Wrong guesses

- The admitted object does not hear what the primary has stored. The simulator found a site that stayed behind for that, in 6 of 300 seeds.
- An entry that both makes and removes a file does so only for the history. Reinstating those broke `NoHalfWritten` in 41 of 300 seeds.
- At first nothing was reinstated that the lost site had made by a held entry, and that the primary lacked. A tester showed that a neighbour may be showing just those files. Now only backups, and what came after the lost version, are left out.
  The rest are called missing in turn if nobody has them, so a lost `git gc` leaves a record for each object that never left.
- A shared key was taken for the whole cause of [the save that did not arrive](bugs/save-that-replaces-a-lost-one-does-not-arrive.md). It was half.

## What it does not do

- A delete that reaches the primary only after the version has been called missing takes effect.
- Saves that were stuck behind a lost version are shown. A git reference may then name a commit that was lost.
- Finding the stuck entries reads all held ones, also in the one command that calls versions missing.
- Below level 5 nothing is held, and none of this applies.
