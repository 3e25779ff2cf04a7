# Seven mends to rights, clocks and ports, and what a tester found in them

| Mend | Tried as a user | Found |
|---|---|---|
| [A set-id bit and a new group](bugs/set-id-bit-passes-to-new-group.md) | 18 pairs of changes, each in both orders | `chmod g+x` made an idle bit work for the new group. Mended |
| [A copied lock file](bugs/copied-lock-file-guards-closed-drawing.md) | `cp`, `mv`, `rsync`, `tar` and `git clone` | One `cp` for each file still leaves a notice. It looks like a script that marks a drawing |
| [A clock across a boot](bugs/restore-since-forgets-clock-step-at-boot.md) (K48) | By reading, and then in tests | A witness widened a restore needlessly, and only the leader had any. Both mended |
| [A barrier that returns](private-work.md) (K61) | Its story, and the simulator's | Nothing |
| [An open file that is moved](private-work.md) (K61) | Eight ways to write, at a site of two nodes | The mover read the writes before their save, and a save undid a lawful move. Both mended. [A shell that stands there](bugs/shell-works-on-in-folder-moved-out.md) is still open |
| [Equal shapefiles](bugs/equal-shapefiles-conflict.md) | 13 pairs of copies and later changes | No mixed layer. If one part's mode differs, only that part gets a copy |
| [The console's origin](ports.md) (K54) | Its story, in Chromium | Nothing |

Everything new is of level 5. The set-id bit, the barriers, the open file, the shapefile and a restore were also played once in a fleet of which half the nodes ran 0ec16ca0, and the level was then raised. All nodes showed the same, and below level 5 the old faults remain.
Not tried: a real boot, another browser, Samba and NFS.

## On the wire

The new operations cross a link in the columns, as any rare one does. A guard's `is_open` is an added field, so its batch goes as a plain record. It is set only when a save takes a file back.
