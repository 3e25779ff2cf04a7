#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads sheet `s1`, and bergen's version of it arrives. The editor renumbers, `s1` to `s2` and `s0` to `s1`, and saves its sheet as `s2`.
#   Bergen's version is in no file, and there is no record. Breaks P4 and conflicts.md ("If the program renames the drawing, all this holds under the new name").
#   Swapping two sheets by three renames, or by `renameat2(s0, s1, RENAME_EXCHANGE)`, does the same.
# Cause: crates/fs/src/editors/mod.rs, `filled`, takes any refill of the old name to mean that the site has made the copy, and sets the basis to the unseen version.
#   But the site makes none for a renumbering. After an exchange, `renamed` follows only the first of the two files.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/s0" cover
must save "$B/s1" first
settle
program editor
must does editor "os.chdir('$S'); open('s1').read()"
must save "$B/s1" "work of bergen"
settle
must does editor "os.rename('s1', 's2')"
control || must does editor "os.rename('s0', 's1')"
must does editor "with open('s2', 'w') as file: file.write('work of the editor')"
settle
grep -rq "work of bergen" "$B" || shows "bergen's version was replaced, with no copy: $(on bergen-1 conflicts)"
holds
