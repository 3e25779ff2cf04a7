# Unfinished work

[Known losses and wrong answers](../../README.md#known-issues) remain. Rank 1 of [the list](../bugs-at-a7fbd9a3.md#the-order) is done, and [the table of where the time goes](../where-the-time-goes.md) is made, at a tenth of the full size. Next:

- The losses and holes that [the latest testers](../testers.md#since-030) found, and the two regressions of closed backups. Then rank 2.
- Tests for the known issues that have none, and tests that count the work of the stalls in `tools/bench/stalls`.
- Random checks against stock Samba and ext4. Those that exist compare with a model.
- The checker's short seeds ten times in a row on a quiet machine, and a whole run that passes on a nearly full disk.
- 100,000 new seeds of the simulator, with some at level 5 and some that raise the level. Of about 3,700 with units, 8 failed, three of them from [carried versions](../carried-versions.md).

`kernel-hooks.patch` applies to a7acb7f7. It is [a cure by BPF](../hooks.md) that the test machine's kernel refused to load. Keep it, and do not merge it. Its other parts have landed.

## What the replacements still owe

- **Arrivals:** 96 of 100,056 [new seeds](../new-seeds.md) fail, and most are not traced. The simulator still excuses third sites during an adoption. An import takes [1.3 times as long](../import-and-order.md) as at 0ec16ca0.
- **Open files:** a silent node still changes rows, and `fs` still has circles of modules. `resume.rs` and `comeback.rs` stay, for fleets below level 5.
- **Deletions:** `fs` with `file_state` has 22,355 lines of source (19,707 at 0ec16ca0), and `tree` 20,376 (16,108). Both were meant to shrink.
- **Conflicts:** the counts of copies and records for the working month, LibreOffice and FreeCAD. A log's note should name its database's object, and not only its bytes.
- **Disks:** the 100 runs in a row, and the audit's seeds 91006 and 91017. K9, K11, K15, K43 and the rest of K10.
- **Tools:** K55, the rest of K61, and the ports of K54 and K86.
- **Samba:** each save takes more rounds of the site log, which nobody has timed. The kernel's cures are untimed too.
- **Proof:** the scripts that take any error for a refusal, the controls, five whole runs in a row, and a whole run in 30 minutes. [The last check](../promise-checker.md#the-last-check) failed 13 of 50 seeds, and the audit 9 of 30.
  The likeliest chance failure of a whole run is a commit of SQLite that takes over 10 s in the checker's short seeds. It needs some twenty rounds of the site log, and the cure is fewer.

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
