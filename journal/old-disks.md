# Three rules for old disks

A disk from the past looks like a restart. The code that deals with that has bred few bugs lately, so it gets three rules and no rewrite.

| Rule | State |
|---|---|
| A contradicted node delivers before it drops anything | Written. Its last fix has not been compiled |
| Each start has a number in the site log, which fences lower ones | Not begun |
| A new file keeps its id across a cold start | Not begun |

## A contradicted node delivers

A node whose history a majority contradicts used to clear its rows at once. It may have had the only copy of confirmed saves (K18, and most of K15).

It now stops Raft, applies the rest of its log, and waits (`stand_aside` in `sitelog/src/supervisor.rs`). `wan/src/links/contradicted.rs` delivers as superseded nodes do, and only then lets it drop its rows.
It has no majority to seal drafts with, so it runs a cold start and the sealing on changes that stay in memory, under a new origin. If a draft that the receiver needs is left, it keeps everything.

| Option | Why not |
|---|---|
| Make it a site of one, and supersede that, as for a disk from when the site had one node | It would serve its old tree for a moment, and need a new join. Today it catches up by itself |
| Copy the rows aside, and drop them at once | The saves would wait for an administrator, and the store would reclaim their bytes |
| Seal in the real rows | A recovery may yet choose this node, whose rows would then differ from its kin's |

**A wrong guess.** We took the site's view for the node's rows. It is empty until the first commit after a start. A node with no entry left to apply saw nothing to deliver, and dropped all within 6 ms.
`outvoted-node-drops-only-copy` showed that. The node now makes an empty commit first.

**What is left.**

- A node that crashed with entries which it had not applied durably is no rival, and Raft overwrites them. Nothing tells it whether they had been confirmed. That is the rest of K15.
  Delivering every overwritten entry would end it, but would also bring back unconfirmed changes after each ordinary blackout.
- A database that was in use stays in a draft until a file system has cleared up after it. Such a node keeps everything and waits for `recover` or `reset`, where it used to catch up.
  That is from reading. The audit always has a database open, so it may meet this.

## Two smaller changes

- `site rescue` names every unsent delete, move and change to a directory's attributes, and its archive has those directories (part of K11). It reads the entries, after sealing drafts in memory. Saves that a retired site confirms before it hears still need that rescue.
- A delivery heeds the pauses and caps that the receiver knows of. The sender's own are stale, and it could never hear of their end. Budgets and `--wait` are not heeded: the ledgers are at two gateways that see nothing of a delivery,
  and bytes go before their entries, so one file that waits would hold up all. Refusing any link that has a budget would strand most vessels' saves.

## What has been run

One debug build, from before the empty commit was added. Each story ran once, and none with an earlier program or as a control.

| What | Result |
|---|---|
| `outvoted-node-drops-only-copy` | **Failed**, as above. It stays a known failure until it has held |
| `unannounced-old-disk-loses-save` | Held. Its log was not read, so it is not known to have gone through a delivery |
| `rescue-passes-over-deletes-and-directories`, `rescue-leaves-out-names`, `unsent-saves-cross-paused-link` | Held |
| The simulator's 318 kept histories, and the two new ones | Held |

Not run: `make lint`, any unit test, new seeds, the e2e tests, the audit, and any repeat. The changes to `crates/sitelog/tests/group` have never been compiled.

## Next steps

1. Build. Run `outvoted-node-drops-only-copy`. Once it holds, take it off both lists. `docs/site.md` and the changelog already describe that behaviour.
2. Run the four new stories 20 times, and with 0ec16ca0, where they must fail. Then `cargo test -p hawser-sitelog`, the simulator on new seeds, and the stories and e2e tests that roll a disk back, rescue or deliver.
3. Start numbers. The serial of a run's first batch (`Lane::open` in `sitelog/src/submit.rs`) is such a number already. Put it in `Tag`, have `State::turn_of` refuse a lower one, and answer that run's probes and votes with an order to stop.
   The new fields need level 5, which the site log does not know yet.
4. `restored-site-repeats-renamed-file` needs a level-5 operation that creates a file or else saves it, since a second `Create` of one id is refused.
5. `unknown` for a file's status while a site rejoins, and a handover that includes deleted files' bytes. [A full primary](bugs/simulated-commit-is-taken-back-on-full-primary.md) raises the same question about P15.
