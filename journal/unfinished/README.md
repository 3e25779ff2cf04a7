# Unfinished work

[Known losses and wrong answers](../../README.md#known-issues) remain. Rank 1 of [the list](../bugs-at-a7fbd9a3.md#the-order) is done. Next:

- Lost exclusions and the dead waiter's lock, which are seven of the eleven losses that have scripts. Then the holes, one of which [came with a fix](../testers.md#of-the-work-on-speed).
- Replay in bulk, which is not built: the log first, and then large batches by object. [What stands in the way](../long-log.md) is measured, and so are [the bytes that an entry writes](../beneath-execution.md).
- An import as fast as at 0ec16ca0, cheaper records of unread work, and [the commands that have no budget](../budgets.md#what-still-has-no-bound).
- The three hard cases at full size under faults, and the stalls at a million files.
- Tests for the known issues that have none. Random checks against stock Samba and ext4: those that exist compare with a model.
- The checker's survey gives [any tentative conflict copy](../test-changes.md) a second wait. It should note the copies before the fleet settles, and spare only later ones.
- A whole run that passes on a nearly full disk.
- 100,000 new seeds of the simulator, with some at level 5 and some that raise the level.

| Patch | State |
|---|---|
| `idle-pins.patch` | Ends two listed bugs of conflict copies. It has passed the simulator and a reader, and needs a tester |
| `values-outlive-deletes.patch` | Ends three listed losses, but [opens a hole and fails the checker](../bugs/delete-drops-another-sites-attribute.md) |
| `paged-records.patch` | Ends the stall of one large rename, but [loses records](../bugs/tidied-folder-leaves-no-records.md) |
| `later-compaction.patch` | Spares a follower 15% of its bytes, and no time. Untested on full disks |
| `kernel-hooks.patch` | [A cure by BPF](../hooks.md) that the test machine's kernel refused to load. It applies to a7acb7f7. Keep it, and do not merge it |

## What the replacements still owe

- **Arrivals:** 96 of 100,056 [new seeds](../new-seeds.md) fail, and most are not traced. The simulator still excuses third sites during an adoption. An import takes [1.3 times as long](../import-and-order.md) as at 0ec16ca0.
- **Open files:** a silent node still changes rows, and `fs` still has circles of modules. `resume.rs` and `comeback.rs` stay, for fleets below level 5.
- **Deletions:** `fs` with `file_state` has 22,355 lines of source (19,707 at 0ec16ca0), and `tree` 20,376 (16,108). Both were meant to shrink.
- **Conflicts:** the counts of copies and records for the working month, LibreOffice and FreeCAD. A log's note should name its database's object, and not only its bytes.
- **Disks:** the 100 runs in a row, and the audit's seeds 91006 and 91017. K9, K11, K15, K43 and the rest of K10.
- **Tools:** K55, the rest of K61, and the ports of K54 and K86.
- **Samba:** each save takes more rounds of the site log, which nobody has timed. The kernel's cures are untimed too.
- **Proof:** the scripts that take any error for a refusal, the controls, five whole runs in a row, and a whole run in 30 minutes. [The last check](../promise-checker.md#the-last-check) failed 13 of 50 seeds, and the audit 9 of 30.
  The likeliest chance failure of a whole run is a commit of SQLite that takes over 10 s in the checker's short seeds. It still needs [eleven rounds](../rounds-of-a-commit.md) of the site log.

## Built once, and not kept

These worked in a line of commits that failed CI and was lost. None of their code or measurements can be checked, so take them as leads.

| For | The design | What went wrong |
|---|---|---|
| K9 | One site, named by a rule, fetches all history below other traffic | A vessel that was chosen in port went on fetching at sea |
| K11 | A retired site delivers its saves, as superseded nodes do, unless it is also revoked | |
| K15 | A start on trust logs whom it left out, and that node applies its whole log and delivers | |
| K43, K147 | A restored site's calls wait, up to a limit, for its own newer saves once it has heard of them | It raced with the end of the restore, and a read could fail |
| Hidden appends | The node tells an append from the size that the kernel believes | Never tested by anybody else |
| Locks on directories | Every open of a directory takes a permit | Each listing cost a round, and could wait for a paused node |
