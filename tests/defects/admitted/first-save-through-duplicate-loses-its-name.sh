#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: What is left of overwrite-through-duplicate-undoes-its-saves. The program has saved only once when its node is stopped half-way through the next save.
#   The name goes back to the version from before it began, and the save is a conflict copy. Breaks P9. In the control it calls fsync.
# Outcome: a close finishes nothing, so the name goes back, and the save is whole in a copy. See journal/finishing.md.
# Cause: a program that closes a duplicate half-way through a save makes the same calls.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must save "$B/result" first
settle
program solver
must does solver "f = os.open('$B/result', os.O_WRONLY); d = os.dup(f); os.pwrite(d, b'second', 0)
if '$(control && echo syncs)': os.fsync(d)
os.close(d); os.pwrite(f, b'th', 0)"
must lab stop bergen
kill -9 "${STARTED[@]}"
must lab start bergen
has_ended() { ls "$B"/*conflict*; }
must within 60 has_ended
due="first | second | thcond"; control && due="second | thcond"
found=$(with_copies bergen-1 result)
[ "$found" = "$due" ] || shows "the file and its copies have: $found"
holds
