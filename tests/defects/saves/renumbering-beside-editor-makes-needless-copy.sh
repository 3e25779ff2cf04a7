#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: An editor at skarv has looked at sheet s1, and has saved s0 by replacing it. Bergen's version of s1 arrives. The user renumbers with `mv s1 s2; mv s0 s1`.
#   The editor does nothing more, and bergen's version is whole as s2. It also becomes a conflict copy of s1, at all sites.
# Cause: the idle editor is a bystander at s1, and has made the file that comes there, so `renaming_editor` (crates/fs/src/editors/deputies.rs) takes the `mv` for its save.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/s0" cover
must save "$B/s1" first
settle
program editor
control || must does editor "open('$S/s1').read()"
must does editor "os.chdir('$S'); open('s0').read()
with open('new', 'w') as file: file.write('better cover')
os.rename('new', 's0')"
must save "$B/s1" "work of bergen"
settle
must mv "$S/s1" "$S/s2"
must mv "$S/s0" "$S/s1"
settle
[ "$(ls "$B" | xargs)" = "s1 s2" ] || shows "the files are: $(ls "$B" | xargs)"
holds
