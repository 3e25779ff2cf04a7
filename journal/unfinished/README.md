# Unfinished replacements

None of this is in the product. Each patch applies to its base: `git switch -c NAME BASE && git apply --index NAME.patch`, then merge `main`.
Each has its own journal file, with the design, what has been run, and the next steps. Delete a patch when its work lands.

| Patch | Base | Its journal file | State |
|---|---|---|---|
| `arrivals` | e138a17e | arrivals.md | Held entries, units and status are built, and the late-byte stories hold. Three seeds fail, two of them at 0ec16ca0 too. Local work is slower. No independent test |
| `finishing` | 10ff6657 | finishing.md | The state machine is wired in. Silence still changes rows, 24 imports point upward, and two database tests are unresolved. Seven test changes are weaker. No independent test |
| `samba` | 9557e143 | samba-module.md | The module works on 4.17 and 4.22. A close over SMB 1 counts as a dropped handle. No lint, unit or fleet tests, and no independent test |
| `samba-fixes` | 9557e143 | | keepalived, and the two wrong answers through NFS. Their stories held 20 times. No lint, and one test change has no verdict |
| `unread` | 10ff6657 | lasting-records.md | Tested independently. The tester's mends have had six stories, and no simulator run |
| `console` | 10ff6657 | console-twelve-faults.md | All twelve faults are mended, and ten new browser tests passed once. No lint or stories |
| `old` | e138a17e | old-disks.md | Two failing histories are mended, and one of three rules is written. The last commits have not been compiled |
| `databases` | e138a17e | database-logs.md | Written, and never run |
| `trust` | e138a17e | ports.md | Low ports, the console on loopback, and half of `wait`. Never compiled |

## Order

`samba-fixes`, `console` and `unread` are nearest to landing. Then `arrivals`, `finishing`, `samba` on top of that, and `databases`, which conflicts with the first two.
Level 5's variants and fields on `main` keep their places, so each patch's go after them.

## To decide

- **A full primary drops a deleted file's bytes, and a concurrent move revives the file.** It is then truly tentative again, so P14 and P15 collide. `old` lists five options.
- **Two stories of stale editors of directories** get a lasting record in `unread`, where they had a copy. Their tester does not count that among the allowed trades.
- **Below level 5, `arrivals` holds nothing new back,** which is less than 0.2 does.

## Begun nowhere

Kernels (`syncfs`, K19, K36, K37, K50, the paused node's pages, hidden appends), the rows of void newcomers, K61 and set-id bits, mirroring private folders under the service,
and the arguments for what no system can do, but for two in [whole-renames.md](../whole-renames.md).
