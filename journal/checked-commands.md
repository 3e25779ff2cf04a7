# Commands that check their result

## The problem

The mirror and the restore had bred 71 bugs. For both, success meant that no step had failed. `--compare` was the pass with its changes switched off, so it shared each mistake
of the memory, and put whatever the tree lacked down to "work in the tree". The dry run forecast what its steps would have done, in a dozen branches of its own, and miscounted in 11 of 120 histories.

## Options

Only the bold ones were built. The others were judged from the code.

| For | Option | Why, or why not |
|---|---|---|
| A pass | Walk the source again at the end | The source is in use, so it is no fixed target |
| | Compare at the end with all that was remembered | A pass takes days, and each save in Hawser meanwhile would be a difference |
| | **Each step carries a target, checked before the step is remembered** | A miss is not remembered, so the next pass tries again. A save in the same instant is reported as a difference, which is true |
| A restore | Plan again, and demand an empty plan | It is the same code, with the same mistakes |
| | **All targets, checked at the end** | It also sees a step that spoils an earlier one |
| The dry run | Mend the forecast | That is one special case for each rule of the pass |
| | **Run the pass on a copy-on-write view of the rows** | The replica is a function of rows, so nothing is modelled. The changed rows and a copy of the memory are in a scratch store on disk. It holds one snapshot of the site's store while it runs, and hashes new files, which the forecast did not read |
| `--compare` | Fail on every difference | People work in the tree, so it could never succeed |
| | **Let the memory point, and the history prove** | A difference passes only if the history has the source's bytes or values. Work that is older than the history is named and fails: it cannot be told from a loss |
| A memory of another time | Put the count of passes in the replicated log | It would need level 5, and a mirror is used while a fleet is new or mixed |
| | **Two local witnesses** | The memory notes the count that the site has confirmed, and the site counts entries of its own that come back from another |
| `.hawser/past` | **Date another site's change by its entry's arrival** | The log has that already |
| | **Also record when each version landed** | Bytes may come hours after their entry. It costs a row and a second reading of the record for each file that is fetched, which has not been timed. A version that never lands leaves no row: `past-shows-version-that-never-landed` is open |

A debug build can leave out one kind of call (`site/src/planted.rs`). `planted-faults-are-caught` plays five such faults against a pass and against a restore.

## Limits

- A target comes from the planner, so the comparison catches faults in carrying out, and not a wrong plan. For the mirror, `--compare` checks the plan too.
- A restore to a time by somebody other than root is compared by name and bytes only. Its report lists what has other rights.
- `--compare` knows that a file has been moved, but not by whom. So it finds a missed move only of something that has never been moved.

## What went wrong

- A pass took names in a hash table's order, so even an exact rehearsal could have taken other steps. Both now go by name.
- 200 random histories with work on both sides (`dry-run-differs-from-pass`) had no dry run that differed, and three comparisons that failed. Two were false alarms: a save that leaves a conflict copy
  begins a new object, which has never been moved. The third was an old bug of the pass. A directory that was deleted in the tree and moved at the source kept its old name in the memory, and so took a neighbour for its twin.
- The next 200 had three more failed comparisons, each where the tree had put something else in a deleted thing's place. The last, `comparison-fails-after-rename-over-conflict`, was a delete that was still a draft, and so not yet restorable.
- Dating by arrival made a site that was put back claim old versions for seconds at which it had shown newer ones. A tester found it. Noting only rebuilds would miss old disks, so every cold start is noted (`past/src/then/gaps.rs`).
- The witnesses were first fields of the tally, which the last release could then not have read. They are a row of their own.
- `restore-since-goes-by-arrival` steps a clock to stand for time that passes. That is the very case of K48, with the opposite verdict.

## Bugs that this ends

| Bug | Cause |
|---|---|
| `mirror-brings-lost-file-back-in-the-open` | The move was remembered before the file had landed again |
| `mirror-takes-dismissed-loss-for-delete` | It asked which records were open, and not what was missing |
| `mirror-at-restored-site-keeps-what-source-closed`, `mirror-takes-lost-pass-for-work-in-the-tree`, `comparison-believes-the-memory` | The memory was believed |
| `mirror-forgets-its-renamed-destination` | The memory was found by the destination's name. It is now found by its object first, from the first pass of this release on |
| `torn-journal-stops-every-mirror-pass` | The memory's store was opened without `check_journals` |
| `mirror-takes-database-in-mid-transaction` | Logs were looked for when the directory was listed, and not when the file was reached |
| `repeated-restore-swaps-file-and-copy` | A file that was left out did not keep its claim to its name |
| `moved-restored-folder-loses-quota-to-new-one` | Nothing told a restored folder from a stopgap. A restore now logs `RestoredAs` |
| `restore-since-misses-delete-before-clock-jump` | A node now holds its clock against the time since boot. A step while it is down looks like time that has passed |
| `time-of-day-is-taken-for-seconds` | A bare number was an age, and a zone in brackets was dropped |
| `past-changes-when-vessel-returns`, `past-stays-as-each-site-had-it`, `past-shows-version-before-its-bytes-came` | Changes were dated by their authors' clocks |
| `settling-unlisted-conflict-discards-save` | With no listing to compare with, a path meant the conflict as it was by then. It is now refused |
