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

`fsx` took nearly all of its 600 s in the run of 10ff6657, under load. 4,000 of its operations take as long as at 0ec16ca0, in two runs each.
