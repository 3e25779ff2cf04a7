#!/bin/bash
# Harm: lost data
# Promise: P4
# Needs: plain use
# Story: A stale editor reads the header of a vessel's version, and saves a mark in it. Then it replaces or removes the file, in several ways.
#   The vessel's versions have no copy and no record. In the control it sets no mark. A file that it has read in full needs neither.
# Cause: crates/fs/src/open/save.rs, `finish_save`, took whoever had saved a version to know all of it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) ways=(renamed deleted twice synced)
save_all() { for way in "${ways[@]}" reloaded; do must save "$S/$way" "CLEAN $(yes "$way $1" | head -n 5000)"; done; settle; }
save_all "as built"
program editor
must does editor "os.chdir('$B'); [open(name).read() for name in os.listdir()]
def write(name):
    with open(name, 'w') as file: file.write('ashore')
def mark(name, sync=False):
    with open(name, 'r+b', 0) as file:
        file.read(5); file.seek(0)
        if not '${CONTROL:-}': file.write(os.urandom(5))
        if sync: os.fsync(file)"
save_all "at sea"
must does editor "mark('renamed'); write('new'); os.rename('new', 'renamed')
mark('deleted'); os.unlink('deleted'); write('deleted')
mark('twice'); mark('twice'); write('twice')
mark('synced', True); write('synced')
mark('reloaded'); open('reloaded', 'rb').read(); write('reloaded')"
settle
must on bergen-1 unread
is_kept() { grep -qr "$1 at sea" "$B" || grep -q "/$1\| $1 \|^$1" "$T/must.out"; }
for way in "${ways[@]}"; do is_kept "$way" || shows "'$way' has neither a copy nor a record"; done
! is_kept reloaded || shows "a version that was read has a copy or a record"
holds
