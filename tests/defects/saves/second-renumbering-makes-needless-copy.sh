#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: An editor has looked at sheet s1, and bergen's version of it arrives. The editor renumbers (s1 to s2, s0 to s1), and loads and saves the new s1 by replacing it.
#   Later the user renumbers again with `mv`. Nobody has saved over anything unseen, yet bergen's sheet is now also a conflict copy.
#   conflicts.md: "If the program only renumbers, so that the version stays and somebody else's work takes its name, there is no copy."
# Cause: likely 18c7486. The editor's stale basis now stays with s2 (`filled` in crates/fs/src/editors/mod.rs), so it is a bystander there, and `copy_unseen` takes the `mv` of a file that it made for its save.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/s0" cover
must save "$B/s1" first
settle
program editor
control || must does editor "open('$S/s1').read()"
must save "$B/s1" "work of bergen"
settle
must does editor "os.chdir('$S'); os.rename('s1', 's2'); os.rename('s0', 's1')"
settle
must does editor "open('s1').read()
with open('new', 'w') as file: file.write('better cover')
os.rename('new', 's1')"
settle
must mv "$S/s2" "$S/s3"
must mv "$S/s1" "$S/s2"
settle
[ "$(ls "$B" | xargs)" = "s2 s3" ] || shows "the files are: $(ls "$B" | xargs)"
holds
