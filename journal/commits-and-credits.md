# Commits, credits, locks and repeats

Four mends were written together. Each bug's file has its options and its cost.

| Bug | Mend |
|---|---|
| [Sites named different authors for one conflict](bugs/sites-credit-a-copy-differently.md) | `WrittenBy` |
| [A full primary, or a handover, took `committed` back](bugs/simulated-commit-is-taken-back-on-full-primary.md) | `Lapsed`, and `shown/withdrawn.rs` |
| [A marked folder ran ahead of a locked database](bugs/locked-database-falls-behind-its-unit.md) | `held/locks.rs` |
| [A repeat outlived its original's rename and delete](bugs/restored-site-repeats-file-renamed-and-deleted.md) | `RepeatOf` |

## What a reader found

- The two stories on real fleets held 20 times each.
- `simulated-commit-is-taken-back-on-full-primary` and its whole seed fail without the mends, and pass with them.
- `simulated-swap-takes-commit-back-on-full-primary` and its seed pass without them too. So something earlier ended it or moved it, and which change that was is not known.
- The reference had come to take a site's word for both new waits, with next to no bound. [The verdicts](test-changes.md#withdrawals-locks-in-units-and-the-simulators-clock) refuse that, and `check/waits.rs` has the bounds.
  The first bound on locks was too narrow: an entry may wait for a lock that only a later entry meets, if that one brings its bytes.
- [New seeds](new-seeds.md) showed no failure that was traced to these mends.

The seek that each delete now makes has not been measured.

## Not built

- The rest of K15, for which [old disks](old-disks.md#a-contradicted-node-delivers) has a design, and of K11, K43 and K147.
- Budgets and `--wait` for deliveries. The receiver could count through its gateway, and refuse when either end's budget is spent. The sender's site could only be told by a receipt, once its link is up.
