#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Skarv saves rev-a. When all has settled, a program at bergen makes the link `current` to it, and overwrites `current`. Nothing is concurrent,
#   yet skarv's version stays as a conflict copy. Breaks P20.
# Cause: crates/fs/src/names/mod.rs, `make_item`, notes the link's own version under its path, which is also the `by_link` key of the file that it leads to.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/rev-a" old
settle
program tool
if control; then must ln -s rev-a "$B/current"; else must does tool "os.symlink('rev-a', '$B/current')"; fi
must does tool "with open('$B/current', 'w') as file: file.write('new')"
settle
[ "$(ls "$B" | wc -l)" = 2 ] || shows "a copy with no concurrent change: $(ls "$B" | tr '\n' ',')"
holds
