# Names: case, length, and the bare mount point

Three faults that use with real names and real jobs found. Their scripts are in `tests/defects/field`.

## Case

Unicode's full folding makes `ß` into `ss`, so copying `Maße.xlsx` and `Masse.xlsx` from Windows left one file.

Unicode's *simple* folding would have mended that pair, but it still joins `µ` with `μ`, `ſ` with `s`, and the kelvin sign with `k`. So two letters are a pair only
if each is the other's one counterpart and they fit in 16 bits, which is how we understand Windows' table. There was no Windows machine to compare with, but see [the trial](#a-second-readers-trial). Where we
err, it is better to keep two names apart, since that overwrites nothing. Decomposing had the same fault as folding: it replaces the ohm sign by omega, and
a compatibility kanji by its ordinary one. Those ranges are left alone. `ä` in two forms is still one name, as promised.

The key is stored, and conflict names derive from it, so a fleet that exists keeps its rule and still has the fault. Both rules take their tables from libraries and the compiler;
a test holds a hash of every character's key.

## Length

Samba's `glusterfs_fuse` module asks how a name is spelt through an attribute's name. Over 227 bytes the kernel refuses that with `ERANGE`, and the node never hears of it.

| Option | Outcome |
|---|---|
| Drop the module | Right, but each miss reads the directory: 3,708 ms against 108 for 50 misses among 100,000 names ([samba.md](samba.md)) |
| `case sensitive = yes`, with the mount folding | Not tried: patterns such as `*.dwg` would mind case |
| A module of our own | Not tried: it must be built against each Samba's private headers |
| Refuse the open that comes before the question with `EOPNOTSUPP` | Taken. Samba falls back to a listing, for long names alone |

The module calls a name of exactly 255 bytes invalid before it opens anything, which a variant of the script showed. There the rename to a backup is refused,
so the save fails with the document in place. A program that deletes such a file first still cannot make it again.

## The bare mount point

Importing what lies there by ourselves was rejected: somebody who mounts over an old server's files would send them to twenty sites. So was an immutable flag set by `serve`,
after which nobody could remove a trial's directory, and a placeholder mount, which `mountpoint -q` in the share's guard would take for the node. The service sets the flag,
and every node raises an alarm for as long as it covers files. The unit's line has not been run under systemd.

## A second reader's trial

`mkntfs` writes Windows' table into each new volume, as `$UpCase`. Over all 16-bit characters, we joined every pair that it joins, and about 190 more, which Unicode has added since.
One of those scripts is in daily use: through Samba, `გემი` overwrote `ᲒᲔᲛᲘ`. Those letters now stay apart. That changes their keys, in a rule that no release has had.

What held: names of 226, 227, 228, 229, 240 and 254 bytes through Samba, as files and folders, with an overwrite and a rename in the other case, a save by renames, and a rename onto a taken name;
`ß`, `µ`, `ı` and the final sigma; an import of names that differ by case or by form, which names each; and the alarm for a hidden file beneath the mount. 255 bytes fail as described. `wait` returns 0 beside that alarm.
