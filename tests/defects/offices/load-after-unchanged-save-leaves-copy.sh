#!/bin/bash
# Harm: work in turns leaves a conflict copy
# Promise: P20
# Needs: plain use, with both sites connected
# Story: The office's editor has saved a drawing, and then the vessel's has. The office's opens it again, writes the signature that it has anyway and syncs that,
#   loads all of it, and saves it with a change. It has read every byte of the vessel's version, so there must be no copy. In the control it loads first.
# Cause: after a save that changes nothing, `finish_save` (crates/fs/src/open/save.rs) gives the handle its old basis back. But `note_read_of_version`
#   (crates/fs/src/editors/perusal.rs) does not count the reads of a handle that began by writing, so nothing renews that basis.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

control && is_control=True || is_control=False
office_and_vessel
program editor
must does editor "with open('$B/hull', 'wb') as file: file.write(b'DWG1 first')"
settle
must python3 -c "with open('$S/hull', 'r+b') as file: file.read(); file.write(b', vessel')"
settle
must does editor "file = os.open('$B/hull', os.O_RDWR)
if $is_control: os.pread(file, 99, 0)
os.pwrite(file, b'DWG1', 0); os.fsync(file)
drawing = os.pread(file, 99, 0); assert drawing == b'DWG1 first, vessel'
os.pwrite(file, drawing + b', office', 0); os.close(file)"
settle
found=$(with_copies skarv-1 hull)
[ "$found" = "DWG1 first, vessel, office" ] || shows "the vessel has \"$found\""
holds
