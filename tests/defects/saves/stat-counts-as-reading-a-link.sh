#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads the file `notes`. Skarv puts a symbolic link in its place. The editor only calls `stat` on the name, as editors do to keep the mode,
#   and saves by renaming a new file over it. It has read neither the link nor its target, yet skarv's link is gone with no copy or record. Breaks P4.
# Cause: crates/fs/src/attributes/mod.rs, `read_link`: the kernel's following of a link for `stat` counts as the program's read of it.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/notes" first
must save "$S/other" other
settle
program editor
must does editor "open('$B/notes').read()"
must ln -sfn other "$S/notes"
settle
control || must does editor "os.stat('$B/notes')"
must does editor "f = open('$B/new', 'w'); f.write('stale'); f.close(); os.rename('$B/new', '$B/notes')"
settle
[ -n "$(find "$B" -type l)" ] || shows "skarv's link is gone: $(on bergen-1 conflicts)"
holds
