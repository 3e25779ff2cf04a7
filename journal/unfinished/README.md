# Unfinished work

None of this is in the product. Each patch applies to its base: `git switch -c NAME BASE && git apply --index NAME.patch`, then merge `main`.
Its journal files say what has been compiled and run, which is little, and what is next. None has had an independent test. Delete a patch when its work lands.

| Patch | Base | Its journal files | About |
|---|---|---|---|
| `databases` | 9697367c | database-logs.md | A database's log names its version. Two seeds fail, and a change to the simulator has no verdict |
| `halves` | 2fc4fa57 | finishing.md, halves.md, samba-module.md | Marked files that move, halves at a pause, and Samba's lengths and streams |
| `commits` | a7acb7f7 | arrivals.md, commits-and-credits.md, old-disks.md | Who wrote a conflict, commits on a full primary, and what is left of old disks. It takes four scripts off the list unplayed, and loosens the simulator in two places with no verdict |
| `kernel` | a7acb7f7 | hooks.md | Narrows mappings and `splice` through `io_uring`, and ends no row. `kernel-hooks.patch`, on the same base, is a cure by BPF that the kernel refused to load: keep it, and do not merge it |
| `rights` | 2fc4fa57 | arrivals.md, ports.md, private-work.md, remaining-losses.md, rights.md, trust.md | Copied lock files, clock steps, set-id bits, K61, ports, and equal shapefiles |

## What the landed replacements still owe

- **Arrivals:** 100,000 new seeds, of which about 2,400 have run. Writing a tree is slower than at 0ec16ca0. The simulator still excuses third sites during an adoption.
- **Open files:** a silent node still changes rows, and `fs` still has circles of modules. `resume.rs` and `comeback.rs` stay, for fleets below level 5.
- **Conflicts:** the counts of copies and records for the working month, LibreOffice and FreeCAD.
- **Disks:** the 100 runs in a row, and the audit's seeds 91006 and 91017.
- **Samba:** each save takes more rounds of the site log, which nobody has timed. The kernel's cures are untimed too.
- **Proof:** the scripts that take any error for a refusal, the controls, the audit, the campaign, and the manual's last 15,000 words.
  The checker's short seeds met two of its own false accusations in three runs, so play them many times before trusting them.
