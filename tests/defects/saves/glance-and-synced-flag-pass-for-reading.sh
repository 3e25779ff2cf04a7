#!/bin/bash
# Harm: lost data
# Promise: P4
# Needs: plain use
# Story: What is left of glance-passes-for-reading. An editor has loaded a drawing, and a vessel's version arrives. To save, the editor reads the header,
#   marks it dirty, syncs, and writes what it has in memory. The vessel's version is gone, with no copy and no record. In the control it does not sync the mark.
# Cause: crates/fs/src/editors/perusal.rs, `doubted_basis`: the first save takes the handle's perusal, and loses no unread byte. The next save is then
#   on the editor's own version, all of which it is taken to know.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) sync="os.fsync(file.fileno())"
! control || sync=pass
must save "$S/hull" "CLEAN $(yes as built | head -n 5000)"; settle
program editor
must does editor "drawing = open('$B/hull', 'rb').read()"
must save "$S/hull" "CLEAN $(yes at sea | head -n 5000)"; settle
must does editor "with open('$B/hull', 'r+b', 0) as file:
    assert file.read(5) == b'CLEAN'
    file.seek(0); file.write(b'DIRTY'); $sync
    file.seek(0); file.write(drawing + b'ashore'); file.truncate()"
settle
! grep -qr "at sea" "$B"/hull* || holds "it is a copy"
must on bergen-1 unread
grep -q hull "$T/must.out" || shows "the vessel's version has neither a copy nor a record"
holds "it has a record"
