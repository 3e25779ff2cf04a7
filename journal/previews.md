# Previews, by which a fresh save passed a long log, and why they went

Previews were never released. Commit 46573afe has their code, tests and manual. All sections but the first tell how things were then.

## Why they went

- They lost saves in three ways that were found and mended one by one, and about one new simulator seed in a thousand still failed, each for another reason.
- A site that gave up on the log made other sites' saves its own, by a timer. That left needless copies and [a twin of a directory](bugs/moved-directory-shows-twice.md), and once [stopped a fleet of a hundred sites](a-hundred-sites.md#adoptions-that-feed-on-each-other).
- A site that showed a preview could not be compared with the reference, so the simulator's strongest check was off where the code was hardest.
- Every reader of the tree had to choose between two states of an object, and every writer of the log had to mind entries that waited.

A switch was the other option. It would have kept the second state in every path, with fewer tests passing through it.

**The cost** is freshness. A save waits for the log before it, as at ffea39cb: at 2 Mbit/s that is over 10 s beyond 30,000 entries, and about four minutes behind a million, where a preview took 2 to 16 s.
It still passes the backlog of content. Rows that 46573afe has stored may not open, and it cannot share a fleet with a later commit. No release's data is affected.

**The tests** of the mechanism went with it: `tools/sim/tests/all/previews.rs`, seven histories that were written by hand, and five stories. The histories from seeds stay, with a meeting in place of each preview.
The 500 seeds from 2^40 still run, and every site in them is now compared with the reference. The audit's run with long logs is `--backlog`.

## The problem

A fresh save passed the backlog of content, but [waited for its own entry](fresh-saves.md). At 2 Mbit/s that is over 10 s beyond 30,000 entries, and about four minutes behind a million.
The log cannot be reordered: it is causally closed and signed as a chain. The hard part is what happens when somebody works on a version that their site's log does not have.

## Options

Only the last was built. The others were judged from the code.

| Option | Why not, or why |
|---|---|
| An echo: the save once more as an ordinary entry, with an operation that makes it an alias | It had been the first choice. It works from shore to vessel, where the original is committed first. The other way the echo commits first, and every older save in the vessel's backlog then forks from under it. Hiding those needs new rules, for ever, and a level |
| The preview as an operation, with the original's ids | The same, and a member could make ids that are not its own |
| Copying a preview into the site's own log at the first touch | Every edit is then a conflict copy ashore until the vessel has caught up, and every folder gets a twin for good. It is kept as the last resort, below |
| Leaving the edit as a draft, as the study proposed | Directories are never drafts, a dozen places write entries directly, and privacy depends on sealing early |
| **Layers on an object, below everything else in `tree`** | `Record::object` is the logged state with grafts and steps folded on top, so calls, drafts, locks, names and the fetcher needed no change. Entries are held back in one place, `Journal::append`. No kind of entry is new |

## Decisions

- **Ancestry without the ancestors.** A preview carries the timestamps that its source holds, and for a forked file the versions that it was *not* made from. Any other version that the source held is an ancestor. One that it lacked stays as a fork.
- **Permissions are never previewed for a folder that exists.** Attributes have no timestamp, so a vessel's stale mode could undo a `chmod` ashore for weeks. A preview is declined unless all its barriers stand, and is confined to them while the backlog passes through other states.
- **The barriers above a preview are latched.** At first only bytes were withheld, so names could be listed while the backlog had a folder open. Now a layer on the folder narrows its rights until the log has all that the source held. A change of rights that the source lacked lifts it, or a vessel that sails could block a `chmod` for weeks.
  Two other ways were judged from the code. Hiding the file would take it from under drafts and steps. Filtering names by reader would need every listing and cache to know the reader.
- **A folder moves early only between equal barriers**, and falls back if the backlog takes it through a private place. Otherwise secrets that were made and deleted there would land in public.
- **The receiver asks about what is in the way.** The sender cannot know that `f` was renamed a week ago and a new `f` made. That costs one more round trip.
- **The peer says whether it is behind.** A stream's window is 16 MB, so "sent" can be 300,000 entries ahead of "arrived".
- **Previews are not signed**, since only the end of a batch is. They go by the name of the peer that handed them over, which could have saved the file itself.
- **Giving up.** An office's edit must not wait for a vessel at sea (P33). After 25 to 35 s without an answer it adopts the graft under ids of its own. When the original comes, the edit is repeated on it, and the two merge.
  At first it absorbed the original, and the simulator showed the author with neither file until the bytes came.

## What the simulator found

Seeds from 2^40 preview any change to any site, under all the usual faults.

- An own save on a file with a graft was logged at once, and changed the copy's name. All entries on such files now wait.
- A `chmod` took back an early move under the caller's hands. Only other sites' entries do that now.
- Two sites waited for each other, twice: on "I still have steps", and on each other's previews of lost entries.
- A restored site gave new ids to a step that had come back in the log, and wiped a logged record.
- A graft vanished when the version before it had been forgotten, and a step then named nothing.

These came later. Each is kept in `tools/sim/tests/histories`.

| History | Cause | Remedy |
|---|---|---|
| 1099513627897 | A draft with two users' work is several entries. One deleted a file, a later one had its bytes, and only the first was previewed | `Herald::may_be_one_draft` keeps them together |
| 1099512629012 | Forgetting is known by each origin's greatest serial, so a version that still waited at its source seemed forgotten. Its graft went, and a step that named it was logged | Such a graft stays until its entry comes or its source no longer has the step |
| 1099512628480 | A site previewed a version that it had only as a preview. It left out the ancestors that it lacked, and did not say that the version had no entry | Ancestors are passed on. That alone did not do, so another site's unlogged file is not previewed again |
| 1099512628498 | A version goes by the site that handed it over until its entry comes. A draft hid that change, which then showed when it was sealed | Such a draft counts as masking. The name still changes once |
| `a-folder-waits-…`, written by hand | A previewed folder that came under new ids was dropped, with this site's saves in it. Also, no site takes a folder whose id is older than a forgotten version's | Such a folder is adopted. One that has waited long is logged under a new id |

## A second look

At 4847194c, 7 of 6,000 new seeds failed. After those were mended, three times as many previews and many changes of leader, patched into the generator for seeds from 1099600000000, broke one seed in 300.
Their histories are kept, but those seeds give other steps without the patch.

| History or test | Cause | Remedy |
|---|---|---|
| `the-retention-is-cut-…` | A site acknowledged saves that had passed a waiting folder. Once one was forgotten, all refused the folder, and the site's log with it | A site with steps acknowledges nothing. A folder now gets a new id only after a whole retention, for a site that has been retired unawares |
| `nor_does_one_…` | After a change of leader, a step's file was sought by its place and bytes | Steps keep their serials, so a graft follows its version exactly, with its draft and steps. Asking the source would have needed a message, and left the copy in sight for 10 s |
| `a_site_that_gives_up_…` | A latch was not logged, so others could list what was adopted | Adoption first logs what the latch has taken away |
| `a_file_stays_in_sight_…` | The parts of a draft waited, and were previewed, singly | They wait together, and have adjacent numbers |
| 1099512629012, `restored` | A restored site repeated a step that had come back, since one of its versions had been forgotten | That counts as logged |
| 1099515013483 | A site that was restored twice repeated a step which had come back under other ids | It follows its own steps too |
| 1099515017954 | Adoption took an older version with the same bytes and time for a graft's twin | A twin is later, and of another life |
| 1099515020887 | **A loss.** A file was renamed and its name filled again, which is a new version and a new file. Only the first was previewed, the source lost both, and adoption superseded the renamed bytes | Declined without the other file |
| 1099515025777 | An original that a third site had moved was absorbed, and was out of sight until the adopted edit's bytes came | The edit is repeated on it, which leaves the file under both names |
| 1099515000101 | A claim on a graft's name was logged at once, with an earlier timestamp, and lost | It waits for the graft |
| `two-waiting-saves-…` | That remedy let a claim wait for a later rival, which waited for it. The audit's seed 2103 never settled, and no simulated seed had shown it | A step waits for a later graft only if its entry names that object |
| 1099515001030, 1838, 4790, 1099515020262 | The primary forgot the version from which a graft forked, and the graft jumped to another branch's place | It does not truncate past such a version |
| 1099515002034, 1099600000061, 2314, 4489 | A preview came in the log with other ancestors. The empty or own version that it had covered never landed again | It lands when the graft goes |
| 1099515003750 | The same with another site's bytes, which are rightly fetched again | The reference was wrong to count them as here |
| 1099515003790 | Once a step's move had closed a cycle, every later rename of that folder did nothing | The new move replaces the old ones |
| 1099515008079 | Adoption gave a file a new id, and left its later versions theirs. A backup then had one id in two files | All get new ids |
| 1099600000524 | A preview deleted the receiver's own save, without the backup that it had become | Declined |
| 1099600000896 | A full disk gave up a file that only a step had deleted, and the delete came to nothing | Nothing with layers is given up |
| 1099600001608 | A step's timestamp was taken to show that a third site had seen its version, which was then hidden | Only a listed one is an ancestor |
| 1099600002691, 7040 | A rename or `rmdir` was logged at once, and woke grafts that had come to nothing | It waits for any graft on the folder |
| 1099600007233 | A version was adopted without an echo, since another of its preview's entries was lost. Its own then came | It waits for its own, and a relative gets an echo |
| 1099600000827, 1162, 3708, 5742 | Mistakes in following: a name did not wait for its fork, a folder's contents came unannounced, a version showed twice, and an unread record stayed behind | Mended |
| 1099515030367, 1099515032844 | **A loss.** A save or a delete was previewed without the backup that had the old bytes | [A preview has the backups too](bugs/adopted-preview-lacks-its-backup.md) |
| 1099515031823 | A restored site dropped a step that had come back. The adopted version beneath it was logged, and never landed there | It lands when the step goes |
| 1099515025430, 1099515021536 | A delete gave way to a move, and the sites agreed | [The checker was wrong](bugs/previews-keep-what-should-be-gone.md) |

Five had nothing to do with previews.

| History | Cause |
|---|---|
| 1099515006400 | A deleted version stood in for a missing one, once the fork that had deleted it was forgotten |
| 1099600002838 | Such a version counted as outgoing for ever |
| 1099515017300 | An exchange of two equal files held on to one for good, and a later save made a needless copy of it |
| 1099600002558 | A pinned copy that was moved away and back in one draft became a copy again |
| 1099600000128 | An editor left a needless copy of its own site's save, once what it had loaded was forgotten |

## Figures

`hawser-bench --seed 1 freshness --situations work-behind-log --attributes --saves N --return-megabytes M --entries E`, on three cores of a loaded machine, one run a row.
The vessel has a tenth as many entries, and the office is not the primary. A sixth of the saves are each of: a new file, one in a new folder, one in a moved folder, a replacement, a file that the backlog changes, and one that the other end answers.

| E, N, M | To the vessel: median, p99, s | From it | |
|---|---|---|---|
| 1,000,000, 100, 15 | 1.97, 9.33 | 1.94, 9.92 | The vessel was still 541,000 commits behind at the end |
| 100,000, 18, 3 | 2.04, 5.31 | 1.79, 8.51 | Beside one other fleet. The slowest were the first saves after link-up |
| 100,000, 12, 3 | 3.75, 9.12 | 10.94, 18.99 | Beside two other fleets on the same cores. Not traced |
| 150,000, 12, 3 | 3.42, 6.77 | 4.58, 10.81 | Only the first 12 s after link-up |
| The same | 4.31, 8.87 | 4.63, 15.14 | With the last eight changes of a sudden flood previewed. No gain, so not kept |
| The same | 4.38, 10.00 | 4.49, 10.45 | With that, and 17 s of rest before link-up, in case the backlog's end had passed for a flood. A wrong guess |

So saves in the first 15 s after link-up can miss the target, above all from the vessel. In a trace, previews began 3 s after link-up, and each was then accepted within a second.
The vessel's first two saves were never offered, and the bytes of five that had been accepted came together, seconds late, just after the vessel's log was in. Neither cause was found.

## What is left

- Other files that pass through a previewed name in the backlog show as conflict copies while they do. Tried by hand in the simulator: previewing the same file again changes nothing, and previewing the other file ends the copy.
  So asking the source would shorten it to a round trip, for a search of all grafts on every link, and would not prevent it. That was not built.
- While the backlog has a latched folder with another group or list, only its owner gets in. Showing the latch's own rights would open to its group what the other group saves meanwhile.
- If a source loses its entries, every site that has the preview adopts it. The twins merge.
- A site that is restored with a graft [finds the version that it had adopted](bugs/restored-preview-brings-deleted-file-back.md), unless that has been deleted and forgotten. The file then comes back.
- A graft cannot follow a file that its site has adopted, or while it is locked. If it has also been moved, deleted or edited, adopting it may leave a needless copy.
- If a site adopts a file before its log has the folder open, others can list the name while the backlog then passes through that state.
- A vessel that sails in mid-log, leaving a preview at the primary, holds truncation back at the last older save of that file until it returns.
- 10,000 new seeds have not held in a row. About one in a thousand has failed, each for another reason.

Commit b13d8480 previews the saves that follow a sudden flood. It did not quicken the first saves after link-up until [their other causes](first-saves-after-link-up.md) were found, and is now in use.
