# New seeds after the last replacements

**The question.** Do 100,000 seeds that have never been run keep every promise, at levels 4 and 5, now that holds, withdrawals, layers and lapses have all changed?
A seed takes about 0.4 s of a core, and the one machine is busy with real fleets. So eight borrowed machines of eight cores ran them, for about 30 core-hours in all.

**The answer is no.** About one in a thousand still fails. Of the 94 shrunk histories of the first two runs that still fail, 85 fail at a7fbd9a3 too.

## The runs

Each took equal shares of the ranges in [the manual](../docs/simulator.md#what-happens-in-a-seed), from the offset below. Units and level 4 had double shares, the second from 2^30 further on.

| Offset | Code | Passed | Failed | Note |
|---|---|---|---|---|
| 730,000,000 | The replacements as first merged | 31,099 | 68 | 33 failures were among the 2,400 seeds with databases' logs |
| 740,000,000 | With the first mends below | 95,116 | 154 | No seeds with logs. About 65 of these now pass, most having come from two wrong changes to the simulator |
| 750,000,000 | With all of them, and those to logs, rights and holds | 35,789 | 39 | |

Each run was stopped before its last seeds had ended. Eleven failures were still being shrunk then.

## What was mended

| Seeds | Fault |
|---|---|
| 3 | [A locked copy shared its inode](bugs/locked-copy-shares-its-inode-with-undone-save.md) |
| 3 | [A merged file changed its time with no event](bugs/merged-file-changes-its-time-unannounced.md) |
| 9 | The reference expected a restored site to show a version that it had long replaced, because a lasting record keeps that and its successor is forgotten |
| 31 | [Databases' logs](database-logs.md), and a restored draft in a unit |
| 1 | Saving a layer panicked if that absorbed some of many merged forks. Seed 9007201068489294 now passes, and was not shrunk |
| None | Sorting logs had put a thief's directory ahead of the file whose name it wants. The reference had the same fault, so only three older stories saw it |

**Two wrong guesses.** The reference first let any forgotten version that is *here* hide older ones, but an empty one is here without ever landing.
And an entry was first allowed to wait only for a lock on its own names, though it may need bytes that only a later entry brings.

## What is open

The kept histories are in `tools/sim/tests/open`.

- [A name is empty while bytes cross](bugs/simulated-name-is-empty-while-bytes-cross.md), and [renames leave an unexpected copy](bugs/simulated-renames-leave-unexpected-copy.md). These are most of the failures.
- [`committed` is taken back](bugs/simulated-commit-is-taken-back-on-full-primary.md) in 1100241628159. So it is in 2199773255842 and, at level 4, 18014400333225953, which were not traced.
- [Rarer ones](bugs/simulated-rare-seeds-break-checks.md).
- Seeds 1100241629358, 70369484182710 and 3299284885645 break `Protocol`. In the first, a primary with the least effort does not end its duties in 2,000 steps, and with twice that effort it does.
- Seeds 2251800543686789 and 2251800553692034 run for over two minutes. The first does so on processor time alone, and has conflicts that are settled again and again among merged forks.

## The simulator's clock

`Terminates` counted the time on the wall, and tripped on busy machines. Processor time alone would miss a seed that sleeps for ever. So the limit now leaves out only the thread's time in the kernel's run queue.

## The last run

**The question.** With all changes of 0.3.0 merged, and the mends below, do the tests' own seeds still pass, and how many of 100,000 new ones fail? That takes 12 core-hours, and the one machine is running all the other tests. So eight machines of eight cores are borrowed again.

**The answer.** One of the tests' seeds, 2350, failed. It was mended, and the run was begun again. All 5,750 of the tests' seeds then passed. Both runs took 16 core-hours.

| Offset | Code | Passed | Failed | Note |
|---|---|---|---|---|
| 760,000,000 | Without the mend of 2350 | 39,416 | 44 | Stopped |
| 770,000,000 | With all | 99,959 | 96 | Eleven ranges in equal shares. Seed 2251800583693079 is slow. It was cut off, passed when run alone, and is in neither count |

| Check | Seeds | Some of them |
|---|---|---|
| `LateBytes` | 36 | |
| `Posix` | 30 | |
| `Records` | 9 | |
| `Reference` | 7 | |
| `OwnSaves` | 2 | 2251800583690398, 2251800583692676. Neither was shrunk |
| `Unread` | 2 | 1100281636700, 2199793262407. Both follow a restore in a fleet that keeps no history |
| `NoSupersededSave` | 2 | 70369514186109, 36028797788971254 |
| `Convergence` | 2 | 2199793261419, 3299304885542. Both have a hub, in a fleet that keeps no history |
| `CommitIsFinal` | 2 | 3299304888099, and 18014399279486834 at level 4. Both have a full primary |
| `SameFile` | 2 | |
| `NoNeedlessConflict`, `Protocol` | 1 each | The second is 2199793257886 |

None broke `NoLostSave`, `ValidTree`, `Private` or `NoPanic`. Of the 96, 31 are among the 9,096 seeds with databases' logs. None was traced. All fail without these mends too:

| Seed | Fault |
|---|---|
| 1099511628011 | [A site hid its own save beside a revived side](bugs/own-save-is-withdrawn-beside-a-revived-side.md) |
| 2350 | [A restored site went back to an older version](bugs/restored-site-goes-back-to-version-that-record-keeps.md) |
| 9007199994743881 | [A restored draft went while a later save was held](bugs/restored-draft-goes-while-its-entry-is-held.md) |
| 70369484182691 | [A held put-back version shared an inode](bugs/locked-copy-shares-its-inode-with-undone-save.md) |
