# What a thief's entries may do

## The problem

A revocation stops links and bundles. But a site that has not heard of it trades with the thief, and then brings his entries ashore among its own.
They cannot be refused, since [that strands the honest site](bugs/member-passes-on-revoked-entries.md). Some are honest too: saves from before the theft take the same way.

## Giving them less effect

| Option | Verdict |
|---|---|
| A flag on the commit, and a second form of each rule | Not built. Every site would have to agree on the flag, also after a commit is taken back. Replay counts on a commit having the effect that the entry had while tentative. And a fork from a version that is still the head would hide that head |
| Run `restore --site` afterwards | Not built. The damage shows everywhere meanwhile, it goes by the thief's clock, and an honest late save would be left only in the history |
| **The primary makes the entry meet a conflict** | Chosen. It saves or keeps the file just before, and the old rules do the rest. Moves and attributes it undoes just after. No rule changes, and the three commits travel in one batch |

The primary's entries have an origin of their own, so that the same code serves when it opens an epoch with the thief's entries already tentative.
Renaming a thing aside and back would have left a record of each skipped move, but needs a name that nobody can guess, and fills the history with it.

## Telling the thief from the site's other nodes

A generation in each entry proves nothing, since the thief has the log key. A log key for each generation would make a site that has not heard refuse the honest nodes as forgers.
So a node with new keys adds a second signature to each run, of 64 bytes, which relays pass on unread and only the primary checks. A run is signed when it is sent, so
unsent work from before the revocation is endorsed too. If an endorsement is missing by mistake, the cost is conflict copies.
The key follows from the site's secret, which a new authority changes. The primary therefore logs the new key when it next invites a node.

## Wrong guesses

The first version undid every move and every change of rights, and closed whatever the site saved afterwards to its owner. One of the first 400 seeds broke `Private`:
a user moved a folder into their home and saved in it, and the move was undone under a save that was not closed. The primary cannot know of work that is unsent, or that the relay has saved there.
A folder that is closed can be opened again, and a secret cannot be taken back. So what keeps people out now stands, which also removed a kind of state.

The primary also used to apply the entry, look, and then undo it. What it showed in between could stay, because a name waits for a fork's bytes (`LateBytes`).
It now works the outcome out on copies. It still shows the commits before a void entry first, as if they were a batch of their own, and the check allows for that.

## Figures

`hawser-sim run --from 70368744177664`, in the `sim` profile. With a first generator, 4,000 seeds had 4,778 void entries checked. With the present one, 1,000 had 5,585, and 500 with previews had 2,830. None failed.

## What is left

- A move or a change of rights that is undone leaves no conflict record. `hawser history` has both steps.
- Only the tree is shielded. What a site says of itself, such as its addresses, its link's rules and a new life after `hawser recover`, takes effect when it is held.
- From reading only: a site that [adopts a preview](previews.md), or does its work again as the last resort of [rejoining](rejoining.md), logs a thief's save as its own. The old version is then in the history.
- A void entry is applied alone, with no other threads, and while an epoch opens with no limit on replay. A flood of them was not timed.

## Tried by somebody else

On a real fleet, by way of a site that had not heard. A save that claims its name [took it](bugs/void-save-takes-the-name.md), which is fixed, and [a new folder still does](bugs/void-newcomer-takes-the-name.md).
These held, with the old bytes in place and the late save beside them: `sed -i`, a save with a backup, deleting and making again (a tree too), emptying, a symbolic link over a file, and a save and then a rename.
A move over a file or of a copy over its original, a save and then a delete, and swaps of two files or two folders changed nothing.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

A site that has not heard may bring the primary changes from a site that is revoked or retired. Nobody can tell a thief's from honest ones that are late, so they destroy nothing, and no save is dropped:

| The change | Once it is committed |
|---|---|
| Saves over a file | The file stays, and the last such save is a conflict copy. So is any other site's edit of it from that time |
| Makes a file or folder | It is there, as a conflict copy if anything else wants its name. Before [level 5](../docs/upgrades.md), a new folder or database could take that from a file |
| Deletes something | It stays, with a record in `hawser conflicts`. |
| Moves something, or changes its attributes | That is undone, by root at the primary in `hawser history` |
| Closes something to people, or moves it into a closed folder | It stays closed, since private work may rely on that. With another owner or access list it is closed to all but its former owner |

Look through `hawser conflicts` afterwards. `hawser restore --at TIME --site skarv` [takes back](../docs/history.md) what a thief has added or closed.
Unsent work that the site itself sends with its new keys has its full effect. All this needs [level 3](../docs/upgrades.md): revoke a site again if that was done at an earlier one.
