#!/bin/bash
# Harm: a stale editor replaces another site's version without a conflict copy. Only a lasting record keeps it
# Promise: P4, P77
# Needs: plain use, with both sites connected
# Story: The office's editor has saved a drawing, and then the vessel's has. The office's saves in place, without reloading: it writes the header, which is the same in
#   all versions, syncs it, reads its own bytes back, and writes its drawing. The vessel's version must become a copy. In the control it does not read back.
# Cause: `may_read_afresh` (crates/fs/src/editors/perusal.rs) counts reads of the bytes that the handle has just saved as reads of the vessel's version.
#   With over half of the file read so, the save passes for one whose editor may have loaded it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
program editor
must does editor "with open('$B/hull', 'wb') as file: file.write(b'DWG1 header first')"
settle
must python3 -c "with open('$S/hull', 'r+b') as file: file.read(); file.seek(12); file.write(b'vessel')"
settle
must does editor "file = os.open('$B/hull', os.O_RDWR)
os.pwrite(file, b'DWG1 header', 0); os.fsync(file)
if not '${CONTROL:-}': assert os.pread(file, 11, 0) == b'DWG1 header'
os.pwrite(file, b' office', 11); os.close(file)"
settle
found=$(with_copies skarv-1 hull)
[ "$found" = "DWG1 header office | DWG1 header vessel" ] || shows "the vessel has \"$found\", and lasting records of \"$(lasting skarv-1)\""
holds
