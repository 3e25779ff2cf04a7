#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program empties a drawing, keeps a duplicate of the descriptor and closes the first. A library writes the first part through a duplicate of its own and closes
#   that. The program patches the header, and works on. The office at once has that half under the real name, and after a crash it keeps the name everywhere.
#   It is the program that overwrite-through-duplicate-undoes-its-saves says must not be published, with one close before its first write. Breaks P9 and P10. The older build holds.
# Cause: crates/fs/src/open/progress.rs, `note_openers_close`, starts `overwritten_to` also at the close of a file that has just been emptied. Whatever is then written
#   is "all of the file, between two closes", and the patch ends the save (`begins_next_save`).
# Remedy: count from a close only if the file had bytes then.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$S/hull.dwg" "the whole drawing"
settle
program cad
must does cad "file = os.open('$S/hull.dwg', os.O_WRONLY | os.O_TRUNC)"
control || must does cad "first, file = file, os.dup(file); os.close(first)"
must does cad "part = os.dup(file); os.write(part, b'0 parts: half'); os.close(part); os.pwrite(file, b'1', 0)"
sleep 6
shown=$(cat "$B/hull.dwg")
[ "$shown" = "the whole drawing" ] || shows "while the save is under way, the office has: $shown"
holds
