#!/bin/bash
# Harm: wrong answer
# Promise: P25, P82 (`history` lists only saved versions); P10, P52 (no other site gets an empty or half file under its real name)
# Needs: plain use
# Story: A program has created a drawing and written to it, and has it open. Somebody deletes it. The history of every site now has a version of 0 bytes,
#   which nobody saved, and `hawser restore` puts that under the real name. In the control the program has synced first, and the version has its bytes.
# Cause: `unlogged_save` (crates/tree/src/local/last_save.rs) logs a deleted file's last state although its hold has never been saved. This was read, not traced.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program writer
must does writer "file = os.open('$B/hull.dwg', os.O_CREAT | os.O_WRONLY, 0o644); os.write(file, b'hull')"
! control || must does writer "os.fsync(file)"
sleep 3
must rm "$B/hull.dwg"
must does writer "os.close(file)"
settle
on skarv-1 restore "$S/hull.dwg"
[ ! -e "$S/hull.dwg" ] || [ -s "$S/hull.dwg" ] || shows "an empty drawing is restored, from: $(on skarv-1 history "$S/hull.dwg")"
holds
