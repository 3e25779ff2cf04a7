# What shows while bytes are on their way

## The problem

An entry is a few bytes and crosses at once. A version's bytes may take days. So a site showed states that no site ever had: a repository without its commits after `git gc`, a database without its log,
a name with no file. Four mechanisms each kept one kind of object back: forks, files that another is moved over, backups, and [revisions](revisions.md). Each guessed, at the receiver, what the author had meant.
Five patches to them were undone. They either let a later change overtake one that waited, or waited for a third site's bytes.

## The rule

A site holds *entries* back, not objects. **An entry waits only for bytes that its own author had.** Once it is admitted it stays so.

| An entry | Waits for |
|---|---|
| Any that makes, saves, moves or removes something | Its origin's earlier held entries in the same *lane*: the same object, name or unit. The removal of a directory follows those on names in it |
| | The other origins' entries that its `After` names |
| One that moves or removes, is in a unit, or names versions | Each version that it makes, moves or names, until that is *there* |

A version is there if it has landed, if a later one has or it was deleted by an entry that is admitted too, or if it is missing or forgotten. Entries that need each other are admitted together.
The simulator's `reference/admit.rs` is this table, and excuses no third site. The site's held entries must equal its own after every step.

## How it is built

| Part | Where | How |
|---|---|---|
| What the author says | `model/src/after.rs`, `tree/src/local/after.rs` | `After` is an entry's last operation, and reaches no object. It names units, entries that the author was shown, and versions that it had at the names which it left. Most entries have none |
| Units | `tree/src/local/units.rs`, `layers.rs` | Drafts in a unit are sealed in the order of their calls. Those of a database or shapefile linger for a second, and join |
| Revisions and archives | `tree/src/local/revisions.rs` | The old guess, now made by the author, where it becomes a named version |
| Holding | `tree/src/shown/held/` | A row for each held entry, and the tip of each lane. A plain save with nothing held reads no row and writes none |
| Waking | `held/watch.rs`, `search.rs` | An entry watches what is in its way. A command looks at 256 entries besides twice those that it has brought or woken, and ticks do the rest |
| Showing | `replica/src/replay/detour.rs` | An object with held moves or removals is folded a second time without them. Saves are in both folds, so both have the same branches. Users act on the second |
| Busy units | `held/cut.rs` | Only a file's newest version is fetched, so a busy unit might never be whole. Once bytes have landed in vain, the versions of one state are pinned, and fetched first |
| Rows of 0.2 | `shown/legacy.rs` | What that release had frozen stays so until its bytes land. Nothing new is frozen for bytes, but by an adoption (`shown/adopted.rs`) |
| Below level 5 | `held/early.rs` | An entry that would be held has its files frozen instead, for the same versions. [Why](#below-level-5) |
| The past | `replica/src/log/landings.rs` | A row says when a held entry was admitted, and another which versions a landing has skipped |

Commits, digests and fetching know nothing of this. A site acknowledges no entry that it holds, so nothing that it shows is forgotten.

## Options

None but the last was built, so there are no numbers for them.

| Option | Why not |
|---|---|
| Hold an entry before it is replayed | Commits, wants and the history would all wait, and the bytes are found through the replay |
| Undo a held entry on the faces | That is the frozen row again. A later operation of another site has nothing to apply to |
| Keep a second tree, in the order of admission | Two sites that have admitted the same entries would show different trees |
| Group waiting objects by union-find | A group only grows, so one absent vessel would in the end hold up everything |
| Hold moves of directories | A directory could come to be inside itself |
| Have the opening of a folder wait for the deletes held in it | Rights would wait for bytes. A listing leaves the name out instead |
| Hold entries, and fold around them | Built |

## Below level 5

Any node may go back to 0.2 until the level is raised, and a site's leader may be either release from one command to the next.

| Option | Why not |
|---|---|
| Hold nothing | Built first. A file that another was moved over went missing, which 0.2 did not allow |
| Hold entries all the same | 0.2 refuses a record with a held version, and a header that counts held entries |
| Keep the held state in rows beside the records | A leader of 0.2 would commit past them, so each change of leader would need them rebuilt |
| Freeze the entry's files, by the same rule | Built. 0.2 knows frozen files, and lets them go when the awaited file changes |

It is coarser. A file's later changes extend its wait, and another site's change ends it. Without `After` nothing waits for a unit, a revision, or the other side of a conflict.
While a file is locked, a command that replaces files still reads all that are frozen, as in 0.2.

## The cost of a save

At first, writing 100,000 files took 93.2 s (92.5 to 94.0) where it had taken 74.8 s (73.8 to 78.2). In a profile of one node, 18% of the time in commands went to finding units and wording `After`.
Each edit and each seal climbed to the root, and looked for three companions with twelve reads. Now a draft that stays in no unit is not asked again until it is sealed,
a command climbs from each folder once, and companions take five reads.

## Wrong guesses

- A draft that is split into several entries needs all its versions in each. The first part's delete otherwise ran ahead.
- A timestamp does not name an entry: two lives of one site can use the same.
- Barriers cannot be read while a command's directories are half replaced. They may then form a cycle.
- Guards were made from the logged branch, so a save could carry out a move that was held.
- Pinning was not enough for a busy unit. Fresh saves are fetched newest first, and the pinned version never had its turn. Only a real fleet showed that.
- `status.txt` named a deleted private file that the listing hid.
- What an entry waits for was looked up once for each file, and so missed a second fork.
- Lasting records changed what a `Forget` can end, and with that when a detour must.
- A draft that moves a file hides a held move of it, though nothing that is shown differs.
- Sealing a unit's drafts by their last changes is not their order. One that is changed again must be joined by those that followed its first change.
- Only units had cuts, so a drawing that was saved with a backup faster than it crossed never arrived. A tester found that, and an empty `rebase-merge` that stopped git.

## What a tester found

| Fault | Cause, and the mend | Story |
|---|---|---|
| A drawing that was saved with a backup every 3 s stayed at its first save for 24 more. 0ec16ca0 advanced six times | Only units had cuts. Now any lane has | `busy-drawing-with-backup-keeps-arriving` |
| Git aboard was "currently rebasing" | A directory was made at once and removed late. In a unit it now stays only once its making is admitted | `finished-rebase-leaves-no-directory-aboard` |
| `hawser log` said that a directory "was kept" | It went by what was shown | The same |
| Random work in a marked folder showed five states in 137 calls that nobody had | A draft that was changed again fell behind later ones. Those now join it, if they are the same user's | `packed-young-file-keeps-its-units-order` |

These held on real fleets: archives, conflicting shapefiles, an absent vessel, rights that close, local changes to held files, a primary that is rebuilt or retires a site while it holds entries,
and random work at three sites through an upgrade, a rollback and the raising of the level. Two more bugs showed: [one with locks](bugs/locked-database-falls-behind-its-unit.md), and `equal-shapefiles-conflict`.

## Bugs that it ends

- `git-gc-takes-vessels-own-commits`, `second-git-gc-takes-vessels-own-commits`: a git directory is a unit.
- `copied-database-lands-before-its-journal`, `database-copied-over-another-lands-before-its-log`, `opened-database-lands-without-its-log`: so is a database with its companions.
- `renamed-copy-leaves-name-missing`, `saved-copy-lets-old-copy-into-the-name`: the entry names what its author had at the name.
- `move-beside-copy-waits-for-absent-vessel`: the move's author never had the vessel's version.
- `gzip-takes-vessels-own-survey`: the delete names the archive.
- `shapefile-gets-two-sites-halves`, `shapefiles-conflict-copy-cannot-be-opened`: an entry that saves one part saves all, and their copies share a tag.
- `opened-folder-lists-deleted-private-name`: the listing leaves it out for those who could not have seen it.
- `twice-renamed-backup-hides-file`: the first rename waits with the second.
- `past-shows-version-that-never-landed`: the past counts a version only if it or a later one has landed, and an entry from its admission.
- `guarded-file-opens-stale`: a save that is on its way from a site within reach stands for its notice.

## What it does not do

- Order is lost where a site adopts a state.
- A guard outlasts its notice only if that site has given some notice since its gateway started, since nothing else tells the mount that it is within reach.
- Directories are made and moved at once, also in a unit. A mark covers only later changes.
- A shapefile that takes more than a second to write may be logged in pieces. `resolve` settles each part alone.
- A group of entries that need each other is admitted in one command, however large it is.
- If nobody has a pinned version any more, a busy unit waits until its writer pauses.

## Timings

One run of each, side by side on a 32-core EPYC with ten or eleven cores each, and one seed. This program also had the lasting records of unread work, and all else since 0.2.

| `hawser-bench catch-up` | 0ec16ca0 | 1fe49cf2 |
|---|---|---|
| Writing the tree | 96.7 s | 108.3 s |
| Working apart | 93.2 s | 103.7 s |
| Catching up | 168.5 s | 172.9 s |
| A quiet save ashore, median | 5.4 ms | 6.1 ms |

Both had every byte right. A limit of 560 s ended them before they had worked out the floor. So local work is still 11 to 12% slower than in 0.2, and it is not known how much of that is due to units.

In `hawser-bench moved-over`, the median save took 4.6 ms beside 99,872 to 97,597 held files, and 6.4 ms before. The 99th percentiles were 22.8 and 15.9 ms.

## What is left

1. A campaign of 100,000 seeds. Of 2,000 new ones with units, four failed. Three are mended, and one is older and listed. 400 at level 4 passed.
2. The rest of the cost of a save. A row for each directory could keep its units.
3. `Respell` and `PutBack` apply at once, like rights. No story has them beside a held entry.
