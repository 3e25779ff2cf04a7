#!/bin/bash
# Harm: lost data
# Promise: P4 (K4)
# Needs: a program that dies in the middle of a save
# Story: The office moves drawings aside to save them, and no new file ever takes their names. The vessel's edits follow them, and are deleted there unread:
#   by a sweep of old backups, by an editor that takes one for its own backup, and by a sweep at the vessel. They are then only in the history.
#   A save that ended, and a later true rename, must still let an edit follow with no copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
names=(swept dropped own renamed)
must mkdir "$B/attic"
for name in "${names[@]}"; do must save "$B/$name" "as built"; done
program editor
must does editor "os.chdir('$B')
def set_aside(name):
    open(name).read()
    with open(name + '.new', 'w') as file: file.write('ashore')
    os.rename(name, 'attic/' + name)
set_aside('renamed'); os.rename('renamed.new', 'renamed'); os.unlink('attic/renamed')"
settle
must lab cut skarv
for name in "${names[@]}"; do must save "$S/$name" "$name at sea"; done
must does editor "os.rename('renamed', 'final'); open('dropped').read(); os.rename('dropped', 'attic/dropped'); set_aside('swept'); os.chdir('/')"
must mv "$B/own" "$B/attic/own"
must lab heal
settle
must rm "$B/attic/swept" "$S/attic/own"
must does editor "os.unlink('$B/attic/dropped')"
settle
has_copy() { grep -qs "$1 at sea" "$S/$1 (conflict"*; }
for name in swept dropped; do within 20 has_copy $name || shows "the edit of $name is in no file"; done
has_copy own || on skarv-1 unread | grep -q "own " || shows "the edit that was deleted at its own site has no record"
[ "$(grep -rl "renamed at sea" "$S")" = "$S/final" ] || shows "a rename has left a needless copy"
holds
