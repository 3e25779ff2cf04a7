#!/bin/bash
# Harm: lost data
# Promise: P4
# Needs: plain use
# Story: An editor has loaded a drawing, and a vessel's version arrives. To save, the editor reads the header, marks it dirty and closes the file.
#   It then writes what it has in memory through a second open. The vessel's version has no copy and no record. In the control it sets no mark.
# Cause: crates/fs/src/open/save.rs, `finish_save`: whoever has saved a version is taken to know all of it, even after a patch.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) mark="file.write(b'DIRTY')"
! control || mark=pass
must save "$S/hull" "CLEAN $(yes as built | head -n 5000)"; settle
program editor
must does editor "drawing = open('$B/hull', 'rb').read()"
must save "$S/hull" "CLEAN $(yes at sea | head -n 5000)"; settle
must does editor "with open('$B/hull', 'r+b', 0) as file:
    assert file.read(5) == b'CLEAN'
    file.seek(0); $mark
with open('$B/hull', 'wb') as file: file.write(drawing + b'ashore')"
settle
! grep -qr "at sea" "$B"/hull* || holds "it is a copy"
must on bergen-1 unread
grep -q hull "$T/must.out" || shows "the vessel's version has neither a copy nor a record"
holds "it has a record"
