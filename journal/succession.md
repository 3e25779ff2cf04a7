# Changing the primary, and taking commits back

## The problem

Everything assumed one primary for ever, and a commit that is final. Four things had to give: who signs, who decides between two logs,
how a committed tree goes back, and what `committed` means at a primary that lacks the bytes. The options were compared on paper, and one
of each was built.

## Who signs

A key for each primary would need a chain of warrants, checked inside batches that span a change. It would also buy nothing: a primary must
hold the fleet's secret to invite, and can derive any key from it. So **the founder's key signs all commits**, whoever the primary is. Seeds
and relays needed no change. The price is that a former primary stays as dangerous as the present one.

Who the primary is does not depend on the commit order. It is the greatest *tenure* in any entry held. Our first thought was an entry
that takes effect when it commits, but an abandoned handover would then be committed again after a takeover, and move the office back.

## Which log prevails

An epoch is an entry, and comes *after* the backlog that a cold primary commits, so two logs can differ within one epoch. Instead each
signature names a *term*, as in Raft, and the log that ends in the greater term prevails. Any total order would do, since the primary
takes a greater term whenever it resumes. So a restored primary may be the one that gives way.

The winner sends its chain at doubling distances, and the loser keeps the newest that it shares. That is one message, and takes back at
most twice too much.

## Going back

This, and the landmarks above, have been [replaced](rejoining.md) by adopting the other's state.

| Option | |
|---|---|
| Fold the touched objects again from the log | Reads the whole log, and its beginning is dropped |
| Adopt the winner's state | Unsigned, only from the primary, and reads the whole tree. It would not bring the loser's entries out. |
| Invert each operation | A move, a delete and a change of attributes do not say what they replaced |
| **Keep each object as it was before a commit** | Chosen. It goes with the log. Creates and nearly all `Stored` need none. |

A batch at a time becomes tentative again, through the ordinary queues and rehearsals. So every step is a state that the reference can
check, and nobody waits.

The images are not free. `hawser-bench --seed 1 replay --files 30000 --shore 100000 --vessel 20000` used 25.8, 26.3 and 26.9 s of processor
time with them, and 22.6, 22.2 and 25.9 s without. That is the whole run, including making the work, in a build with debug assertions and on a
machine with a load of 300. So they cost up to a sixth there; wall times were too noisy to tell apart. One image for each object and command would be cheaper
for a busy file, and is untried.

We had overlooked that a committed entry has lost its author's signature, and that author may be the dead primary. Letting the holder vouch
would let any relay forge. So such a run carries the path from its last entry to the old primary's signature on the commits.

## The bytes

An heir that chased `stored` under load would never finish, and stopping commits until it has the bytes could take days. So the primary only stops
*calling* bytes stored. The heir must also fetch a stored version that lies under a newer one, whose bytes may be at sea.

After a takeover the new primary says `Missing` for what it lacks. We nearly reused `Dropped`, which would have had the file's creator
overwrite it with an older version. A counter tells when there is any such work, so nothing is scanned otherwise.

## A stolen node

Retiring the site would cost its other nodes their tree. Replacing the log key would orphan the entries on their way. So only the secret behind
certificates and tokens changes. The generation is a name outside the site's domain, so name constraints enforce it, and we still check no chain ourselves.

## What the simulator found

- Two sites that each reached *their* primary went quiet, and one never heard of the handover. A status now names the tenure.
- A site that is followed sends no status, so an old primary behind a relay never saw the fork. A change of term now sends one.
- A site that was older than the kept log could not learn of a new primary, and one that held abandoned commits could not adopt a state.

With the first two mended, 20,000 seeds had two failures, one in the simulator and one with no change of primary in it. About a third of the seeds had changes of primary. In the first 3,000 there were
514 handovers, 1,545 takeovers and 428 retirements, and commits were taken back in 932 steps.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Handing over

1. Bergen names its heir. It goes on committing, but calls no newly saved file `committed`, or Oslo could never catch up.
2. Oslo fetches every file that is `committed`, and says so.
3. Bergen makes its last commit. Oslo goes on from there, and the files that were saved meanwhile become `committed`.

Nothing commits for a few seconds in step 3, and each site opens its links again when it hears of step 1 and of step 3. The handover goes
on if the command is interrupted or either site restarts; `hawser status` says what it is waiting for (`succession` in JSON).
An heir that is restored after step 2 fetches those files again before it commits. If Bergen is lost with them meanwhile, take over at Oslo.
If the heir stays away, `hawser primary keep` calls it off. Running the command again does no harm.

A site that was away must reach Oslo, or some site that does. If Bergen is to close, run `hawser wait --site bergen` at Oslo before you switch it off, and [retire](../docs/fleet.md#retiring-a-site) it.
Such a wait also fetches the old versions and deleted files that Bergen has, through a third site if need be, so it goes through the whole tree. If they cannot be fetched, it says why and goes on waiting.

### Taking over

Oslo first adopts the longest commit log within reach. Any site that later turns up with further commits of Bergen's *takes them back*:
they become tentative, and Oslo commits them again after its own. That includes Bergen itself, which stops committing as soon as it meets
any site that has heard. Such a site logs an `ALARM`, and counts them in `hawser status` (`commits_taken_back`, also a metric).

| A takeover keeps | It cannot keep |
|---|---|
| Every save whose entry and bytes some surviving site holds, including one that is at sea for months | A save that only the old primary held, even if it was `committed` |
| Every commit that reached a site within reach, in its place | The places of later commits. If one of them met a change that Oslo has committed since, the other file may now hold the name. |
| The old primary's own work, if it ever returns and has not been retired or rebuilt | The word `committed` for a file whose bytes Oslo lacks. It is `tentative` until some site supplies them. |
| Members, keys and settings, as far as a surviving site had heard | A retirement or revocation that only the old primary knew of. Repeat it. |
| | Old versions and deleted files that only the old primary had fetched |
