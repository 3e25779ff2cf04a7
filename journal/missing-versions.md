# A version whose bytes nobody has is missing, and is never given up

## The problem

Entries travel ahead of bytes, so the fleet can know of a version that no site can supply. Until 7106f08 every site [said in the log](lost-saves.md) that it lacked
the bytes, and the last one to speak deleted the version. That was a guess with the power to destroy. It was wrong whenever the bytes were only out of reach: on a
second copy of a site, behind a cut at a retirement, or on superseded nodes. Each such case got a fix, and eight scripts still failed. The vote also
needed every member, so one vessel at sea kept the file incoming, and held up every `hawser wait` and all reclaiming.

## Options

1. **Mend the vote**: keep the twins in the site's rows, and void all earlier words at a retirement. Not built. It would have been the next two special cases.
2. **Store nothing**, and let each site work out what is missing. Not built. Sites must show the same tree and the same records, and only the primary can
   tell what it has asked for in vain.
3. **One operation that destroys nothing.** Chosen. `Absent` says that the author lacks the bytes, that the primary has found them nowhere, or that
   somebody has closed the record. `Stored` ends all three. A wrong `Absent` costs a record until the bytes come, so absent sites are not waited for.

`Lack`, `Abandon` and `NoteLoss` are no longer written, and apply as before. A `Lack` in an old log counts as the author's word.

## What had to go with it

- **One stand-in.** The primary fetches the newest earlier version that anybody has, and the others want what it has stored.
- **Reclaiming.** A site acknowledges past a missing version. So the primary forgets nothing that the version was made from, until it has turned up and been replaced.
- **Waiting.** A wait asks its sites which missing versions they hold, and waits for those alone. At one of two copies of the primary it also waits for a second holder.
- **Damage.** Calling bytes missing is harmless now, so it also happens when a start, a read or `verify` finds that a site has lost what it shows.
- **Retiring** remembered a refusal in one node's memory. It now remembers nothing. At first it refused an absent site whenever the primary lacked any old version, which is
  nearly always, and so broke the recipes of 7106f08. It now refuses only for versions that this site saved, and that no site within reach holds.
- **A former primary's history** comes with the first `wait --site` for it at the new one. In every such wait it would read through the tree, and bring old versions over
  the vessels' links. In the handover it would keep new saves tentative for as long as it takes.

## Costs

- **The code grew**, where we had expected it to shrink. The vote was 291 lines (`tree/src/abandon.rs` 232, `wan/src/doubt.rs` 59). In their place are
  391 (`tree/src/shown/missing.rs` 278, `wan/src/fetch/missing.rs` 113), and `wan/src/wait/holders.rs` has 169, of which about 60 were in the wait before.
  A version that stays has a record, a stand-in and a past to keep, which a deleted one had not.
- `displaced_by` is still a guess at which deletes made way for the version. It only brings files back. A delete that named its successor would replace it, and was not built.
- Twins and deliveries are still handled apart from other links.
- The primary cannot know what an absent site holds, and goes by who saved a version. It does not refuse for one that the site only fetched, and whose author has lost it since.
- A node forgets at a restart that it has a former primary's history, and the next wait for that site reads through the tree again.
- The versions before a missing one are kept beyond the retention.

## What a tester tried

On real fleets of three sites, with four versions made missing by a reset in mid-transfer, unless the row says otherwise.

| Story | Outcome |
|---|---|
| Save over one stand-in, delete another, move one folder and remove another, reclaim with a retention of 0, and then serve the old disk | All came back, with the records that `fleet.md` gives |
| Hand over, retire the old primary, and serve the old disk | All came back |
| The bytes come back, and the primary is then restored from before that, and from before the loss | All came back |
| The bytes reach only the primary. Another site takes over, edits and deletes, and the old primary returns. | Both sides were kept |
| A lone node starts on an empty `content` volume with unsent saves, and later on the right one | Missing, and then back at the first `wait` |
| Dismiss the records, reclaim, reset one site, restore the primary from before its log, and serve the old disk | All came back |
| Only a site behind a cut has the bytes. The author is retired, the stand-ins are deleted, and that site sends a bundle. | All came back |
| Sectors go bad in a save that only the primary has | **[Other sites' waits do not return](bugs/damaged-save-at-primary-blocks-waits.md)**, as at 7106f08. Mended since. |
| A bundle comes after its vessel has been retired | **[Refused whole](bugs/retired-sites-bundle-brings-no-missing-save.md)**, though the record promised otherwise |
| Read at once after a restore in place and a `wait` | **[`EIO`](bugs/wait-after-restore-in-place-returns-early.md)** |
| Retire a lost vessel whose history other sites hold | **[Refused](bugs/retiring-is-refused-with-nothing-to-lose.md)** |
| New seeds of the simulator | Seed 50213: a rebuilt primary got no event to look for a stand-in that it had lost, since only an old version's row changed. Mended. |
| The same, about 3,000 in all | Three more fail, with no missing version and no loss. In 51162 and 1051368 [a backup became another file](bugs/another-users-move-makes-backup-another-file.md), which is mended. In 1051011 [the check was wrong](bugs/one-site-makes-needless-copy.md). |

Nothing of the vote was left to delete, but the arms that apply old operations. Two candidates stay. Without the search after a lone node's start, an unsent save on a lost volume would hold up
the fleet until somebody read it. The 40 s that a new gateway leaves to twins only delay a record. Keeping twins in the site's rows would replace them, with more code.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

Word of a save travels ahead of its bytes. If the site that made it then loses its disks, is restored from a backup or is retired, the primary asks every site that it can reach.
If none has the bytes, the version is *missing*. **It is never given up.**

A missing version is not `incoming`, and holds up no reclaiming. `hawser wait` waits for it only if one of the sites that it asks has the bytes, and otherwise names the file and exits with 1.
`hawser resolve --dismiss` closes the record, and the sites go on asking all the same. The versions before it are kept beyond the retention, until it has turned up and been replaced.

The bytes may come from a site that was away, from a bundle, or from [superseded nodes or a set-aside disk](../docs/runbooks/read-only.md). A retired site is refused, so [rescue](../docs/fleet.md#retiring-a-site) its files.
From a bundle that it wrote, `bundle apply` takes the missing versions and nothing else, and exits with 1.

A site's own disk may lose or damage a save before it has left. Once a start, a read or `hawser verify` has found that, it is missing at the other sites too.
If it is only partly damaged, that site goes on showing the rest of it, whether or not it is the primary.
