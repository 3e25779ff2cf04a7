# What the fault tests excuse or avoid

A review of 0e48e28 listed fifteen places where a fault test looks away. This is an independent reading of each, by somebody who has written none of the fixes.
An excuse is **gone**, or **allowed** by [the promise](../tests/promises.md), or it **hides** a bug, or it is **stale**: its bug is fixed, and it would now hide that bug's return.
A **gap** is a fault that is not tried. Reading shows what a check would pass, and not that Hawser does it.

## The checker (`crates/check/src`)

| | Excuse | Verdict |
|---|---|---|
| 1 | The primary never loses its disks. No takeover, retiring, bundle, `resolve`, `restore` or permissions. | Gone |
| | No `node remove`, and no mapping but SQLite's | [The audit](../tests/audit/README.md) has both |
| | A lone node's disk is never harmed, and there is no Samba | Gap. Scripts and fleet tests try both. The audit flips a bit in a lone node's log. |
| 2 | No forgetting before a restore, and no handover to a site that will lose its disks | Gone. A test in `fleet/plan.rs` has any two kinds meet. |
| 3 | Only one node a site is ever harmed, and none restarts during a rebuild | Gone |
| | Clocks move by nine days, under the retention | The audit's `far-clock` moves them by 45 and 400 |
| | A node that stops for damage is reset | Allowed: P30 asks for a repair or a report, and `docs/site.md` names the command |
| 4 | A site loses its disks only after settling, while it saves only new files | Allowed as a layout, since such a loss may take saves (P28). Other sites now work on meanwhile. Gap: a loss in the middle of other faults, which only the simulator has. |
| 5 | `committed` is not judged during a handover | Gone: it must have reached the old primary or the heir |
| | For shared documents it is judged only across a cut | Gap. Documents with one writer are judged always. |
| 6 | After one slow save that left its name vacant, a later save may remove any version of that document (`unravelled`) | Gone. Only a save that never refilled its name counts as a delete, and a new file replaces nothing. [What was run](#saves-that-come-apart). Gap: that document is no longer judged for needless copies or a missing name. |
| 7 | A torn or empty file after a `write` got `ENOSPC` (`cut_short`) | Gone, unless the file was new. P6 says that a file keeps its last content, and [it now does](bugs/refused-save-empties-file.md). |
| | An empty new file after `recover`, at that site, for a while | Allowed: its save went with a majority's disks |
| | A copy or a record after a busy backup (`may_be_doubled`) | Narrowed to one for each cause. It is still needed, for [restored-site-leaves-needless-copy](bugs/restored-site-leaves-needless-copy.md). The audit's `busy-backup` has no such excuse. |
| 8 | With no cut between them, a delete has seen every earlier save | Allowed by P1 where it had. The record cannot tell, so this is a gap, which the simulator's ledger does not have. |
| | A save that no other site listed may go with its site's disks | Allowed by P28 |
| 9 | `wait` may fail | Allowed: it has a timeout, and must succeed when the fleet settles |
| | `EIO` under a lock | Narrowed to the holder, on a node that was cut off. Allowed: the alternative breaks P13. |
| | `ENOSPC` if a disk was full during the call | Allowed by P6 |
| | A lock may wait while any node is away | Allowed for the 10 s in which a dead holder keeps it. Gap beyond that: P35's release is left to the fleet tests. |
| | `make test` multiplies the limits by six | Gone, on eight cores or more |

## The simulator (`crates/sim/src`)

| | Excuse | Verdict |
|---|---|---|
| 10 | Takeovers and forgetting never meet | Gone: they are drawn independently |
| | `make test` stops at seed 2,999 | Gap. [Later seeds still fail now and then](simulation.md#open). |
| 11 | A site that is behind gets a link to the primary, and a lasting fork is cured by a takeover | Gone. There is a takeover only if the primary or its authority was lost, as `docs/fleet.md` says. |
| | Only destroyed sites are retired | Gone from seed 1,000,000 on. Gap: such a site is never told, and nobody rescues its work. The checker and the audit do both. |
| 12 | After one fork any site may lose commits, and false fork alarms pass | Both now end when the fleet settles. Until then P15 allows it. |
| 13 | Whoever could see a save may remove it | Allowed by P1. Two who each delete one side of a conflict are now judged (`check_chosen`). |
| | After a restore or a full disk, any overwritten version may return (`allow_fallbacks`) | Gone. A version may return only if one that replaced it was lost or discarded, or if it was in a draft of the backup. The latter hides [restored-site-leaves-needless-copy](bugs/restored-site-leaves-needless-copy.md). |
| | A restored site need not show its saves | Now ends when the fleet settles. Allowed by P28. |
| 14 | No reference while a state is adopted | Gap: the tree is compared after the last slice, and must be valid meanwhile |
| | No comparison if a draft was unmasked | Narrowed: replies and bytes are compared with the model, and the tree with the reference |
| | A name must stay only for forks of one object | Gap. P10's missing name is judged on real fleets. |
| 15 | The code under test is asked whether a place was committed, and any site that was ever entrusted counts | Gone. The reference decides, and the present primary must have the bytes. |

## Since then

Every later excuse has a verdict in [test-changes.md](test-changes.md). The audit lists [its own](../tests/audit/README.md#what-it-lets-pass). One that it did not list,
for `ENOSPC` in the minute after a full disk had room again, is gone. Two gaps in the simulator are new. It never makes the copy of an edit that has followed a slow editor's backup,
and its reference shares with the tree the rule for a former owner's change of rights.

## Saves that come apart

Few saves come apart in an ordinary run. So before excuse 6 went, nine seeds were run with a client that was changed for the purpose: nearly half of the saves that vacate a shared document's name
waited 2 to 4 s with it vacant, and some of those gave up there. Three seeds had cuts, pauses and kills, and six had every kind of fault, at three sites of one node. No version was lost.
In one seed a restored site edited documents which such saves had deleted and the fleet had forgotten. Those edits were in `Recovered/`, as [conflicts.md](../docs/conflicts.md) says. The checker had called that
a fault, and now accepts exactly that.
Of four more seeds, at two sites of three nodes, one [lost three versions on a disk that was low on room](bugs/slow-editor-outlasts-the-retention.md). For a while a slow save that kept no backup, or met a full disk, therefore counted as a delete.
That excuse went when the site began to [hold such versions](bugs/slow-editor-of-reclaimed-version-leaves-no-copy.md).
