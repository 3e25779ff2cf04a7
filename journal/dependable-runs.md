# A test run that can be trusted

Of sixteen whole runs up to 0ec16ca0, four passed. Two thirds of the chance failures were real bugs, and the rest came from the harness and the machine.

## What changed

| Change | Why | What it gave by itself |
|---|---|---|
| `run --repeat N` | A story that was played three to nine times usually admits a race of one in twenty | Not measured |
| Process ids and mounts for each story | A reused id failed two runs. A story's leftovers also outlived it | Whatever a story leaves now ends with it |
| A disk for each story | A node gives up history when its disk is nine tenths full, and the host's often is | With 21 of 252 GB free on the host, 22 plays of sound stories failed in three people's runs. Those that were played again held on disks of their own |
| One budget of nodes | The runner counted gates with `pgrep`, the labs locked places, and a lab's wait ran on the story's 120 s | Not measured |
| The simulator's histories take turns on the cores | At a load of 330, 40 seeds passed their 120 s while some 300 ran at once | Not measured under that load. The suite took 76 s on a quiet machine |
| A record of every verdict | Rates of failure came from memory | |

80 stories of the first stage took 2,362 s in all when isolated, against the 3,082 s in `seconds`. Those were different loads, so this shows only that isolation is not grossly slower.

## The short seeds have little margin

They failed in three of five whole runs whose records are gone. Their clients wait only for each other, so a fleet saturates whatever cores it gets, and a round of the site log then takes about 0.3 s.
A profile of that was flat. The limit of 10 s is thus about thirty rounds, and only SQLite's calls come near it.

| Cause | Whose | Mend |
|---|---|---|
| [A first query in WAL mode took thirty rounds](bugs/first-query-of-a-log-takes-thirty-rounds.md) | The product's | Most of its locks stay on the node |
| [A waiter slept through its turn](bugs/waiter-sleeps-through-its-turn.md) | The product's | It is woken |
| Two turns ahead counted as one wait; a row of commits as one call; a takeover was given up during a cut | The checker's | See [test-changes.md](test-changes.md#chance-failures) |
| A commit with a rollback journal takes some twenty rounds, and more behind another node's | The product's | **None** |
| SQLite gives up behind one long turn after 17 s and its own calls, which came to 19.9 s of the 21 | The product's | **None** |

Each run below was of one fleet, on eight cores of a machine at a load of 100 to 400. `make test` gives three fleets 32 cores. The figure is the longest wait, in % of its limit.

| Build | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| With the waiter woken, and turns counted | **117** | 90 | **112** |
| With the index's locks on the node | **104**, **101**, 70 | 89, 63, 73 | 74, 68, 57 |

Both of the last failures were one commit with a rollback journal, behind another node's, in seed 1's finale. So the seeds still need their cores. Fewer fleets at once would give margin, and would cost minutes.
Before any of this, with no cores of their own, all three seeds failed, two of them cut short by the checker's mistakes.

## Other tests that are near their limits

- `readers_at_both_sites_…` waited for a version with a second reader, and so kept it out. At a load of 300, most of its databases stood at their 15th commit for minutes. It was not seen to pass the 180 s.
- `deleting_frees_a_full_primary_…` needs 30 files, and its disk takes 120 to 123 MiB in the later fillings. Room is set aside in pieces of 2 MiB, which probably explains why a 31st is sometimes refused already at its creation.
  One more file of the site log would cost the 30th. It held in 8 runs, and so did 11 of a script like it. **Nothing was changed.**
- `many-merged-directories-stop-the-link` failed two of four runs even with a core to itself: [its work was still quadratic](bugs/many-merged-directories-stop-the-link.md). It then held four times. Its setup is also near its 100 s on a crowded machine.
- `programs_on_two_nodes_take_turns_…` failed once with `locking protocol`, at a load of over 400 and beside another fleet in its session. That is not traced. Alone it then passed six times, and five at the commit before.
- Linux gives each session the same share of crowded cores. Each story is a session, and all fleet tests together are one. Only `# Timed:` stories were given more, since any other shift needs whole runs to judge it.

## Wrong turns

- **A story that keeps its places while its lab waits for more** can stop all stories for ever: each holds two, and none gets enough. So `up` gives them back first.
- **`/run/hawser-editors` was still shared.** Its files are told apart by process ids, which are no longer unique, and two stories of restarts failed by chance. Each story now has its own.
- A new mount namespace copies every other lab's mounts, and would keep those nodes from unmounting. `isolate` drops them first.

## Not done

- The scripts that take any error for a refusal. `refused` exists, and new scripts use it.
- The control runs have an option, and have not been played as a whole.
- `settle` still sleeps.

## Whole runs

| Commit | Machine | Result |
|---|---|---|
| 4adf8591, in part | A load of 80 to 220 | 591 stories held. A unit test of `site` passed its 60 s, and took 25 s in the next run. A console test lost its paused node to `SIGHUP`, when the shell that had started the run ended |
| 10ff6657 | Builds beside its second half | 2,630 passed, 6 failed: [a needless copy](bugs/reload-after-restart-leaves-needless-copy.md), a record on the root, [a disk that held one file less](grants.md), [a stalled merge](whole-renames.md), a story's setup, and a missing package |
| e138a17e | One build and some stories beside it | All 2,635 passed, in 31 minutes with the build |
| 81d282d1 | CI | 2,635 passed, 1 failed: [a second copy after a hub's failure](bugs/standby-draws-second-copy-after-hub-fails.md) |
| ea91f435, stories and fleet tests only | A load of 100 to 300 | 1,564 passed, 4 failed: an empty field in JSON, a needless copy at a renumbering, a save that [compaction left waiting](grants.md), and a Samba module that was newer than its node |
| a7acb7f7 | Builds and some tests beside its second half | 5 failed. Three expected `wait` to pass over lost files, one raced with a node's return, and the checker did not know a temporary file's marked name. Each change has its row in [test-changes.md](test-changes.md) |
| 2fc4fa57 | The checker's own runs beside its second half | 1 failed: the checker took the deletion of a broken rewrite's copy for the file's. Once that was mended, nine seeds of stops, eight runs of that seed and the checker's whole phase passed |
| a7fbd9a3 | CI | Passed, in 35 minutes |
| Later commits, now lost | Tests beside it; then CI | One run stopped at the lint. One failed 2 of 2,955: a race in code that is lost too, and the checker's wait in WAL mode. CI then failed, and its output was not kept |
| 5fcf6780, without the build | Builds and seeds beside it | 2,924 passed, 4 failed: two seeds of the simulator, which were real bugs; a false accusation by the checker; and a story that waited for an open file |
| c42eb283, a fresh clone | The end of that run beside its build | **All 2,931 passed,** in 41 minutes with the build. After it only the checker and documents changed |

`fsx` took nearly all of its 600 s in the run of 10ff6657, and 568 s in that of 5fcf6780. That limit was meant for hangs, so it is now [judged by its progress](test-changes.md#chance-failures).

Of the 43 stories that parity changed, 38, and `many-merged-directories-stop-the-link`, then held 15 times each beside a build. The whole runs and their author played each about five times more.

Three stories showed in a partial run at a load of 300 to 700, and held in the whole runs. `root-deleting-attributes-wedges-node` had met [a real bug](bugs/root-deleting-attributes-wedges-node.md).
`merging-large-folders-stalls-sites` judges a wait. `removal-after-full-disk-drops-history` races: it must cut a node off in the 0.8 s before that becomes a voter again. [That race is mended](test-changes.md#three-chance-failures).

`make release-check` and `make demo` passed at e462ffc9, in that fresh clone.

## The two chance failures, played again

| Test | After its mend |
|---|---|
| `deleting_frees_a_full_primary_while_a_vessel_is_away`, [mended](bugs/closed-piece-keeps-its-room.md) | 200 runs of 200 passed, five at a time on four cores, at loads of 100 to 230 |
| The short seeds, [mended](bugs/restored-site-leaves-empty-copy-of-finished-save.md), with the strict check | Seed 1 was played six times, and seeds 2 and 3 three times each, at such loads. Nine of those twelve broke `NoWaiting`, and none broke anything else. That is too few to prove the mend, which rests on its story |

**`NoWaiting` on a crowded machine is not mended.** Each accusation that was read was of an SQLite call with a rollback journal, and the longest wait of a run was up to three times the limit.
In two such runs a plain save took 0.4 to 0.7 s in the median, and a commit 0.6 to 1.5 s, but a tenth of the commits took over 7 s. Some ended with `SQLITE_BUSY` after 13 s, though their timeout is 1 s.
A guess, which was not tested: SQLite counts only its own sleeps against that timeout, and so tries about 18 times. Each try takes and gives up locks, in rounds of the site log. Tries that need no round would then cut the tail.

## After the work on speed

CI refused a27c5cdf for two chance failures of the checker: [a restore that a backup had caught](bugs/unrelated-loss-repeats-caught-saves.md), and [a copy that was made during a wait](bugs/wait-ends-before-strayed-edits-copy.md).

All phases of the tests ran at 804c73ba, at a load of 100 to 380. Only the three short seeds failed, each by `NoWaiting` in SQLite.
On a quiet machine the longest waits of six seed-runs were then 31 to 56% of their limit, against 36 to 73% in the refused run. One of the six showed [a fix that the checker does not allow](bugs/delete-drops-another-sites-attribute.md), which is undone.

On a fresh clone of 61aba9ae, `save-repeated-after-failed-sync-is-lost` could not be tried. Its fault has the device refuse all writes during one sync. A checkpoint synced at that moment,
and ext4 turned read-only, by all signs because it could not write its journal. No node starts on such a disk. The sync that fails now runs alone, and the three stories that use it held 20 times each.
They had held at 804c73ba without that, so those plays prove little. The commit that ext4 makes every 5 s can still fall into that sync.
