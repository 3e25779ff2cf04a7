#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: The twin of first-save-through-duplicate-loses-its-name, with the same calls, offsets and lengths. Here the close is only a pause: a library has written
#   the first part of a drawing, and the program patches its header. The node is stopped before the rest. That half must not get the name (P10), nor be lost.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must save "$B/result" first
settle
program cad
must does cad "f = os.open('$B/result', os.O_WRONLY); d = os.dup(f); os.pwrite(d, b'00half', 0)
os.close(d); os.pwrite(f, b'01', 0)"
must lab stop bergen
kill -9 "${STARTED[@]}"
must lab start bergen
has_ended() { ls "$B"/*conflict*; }
must within 60 has_ended
[ "$(cat "$B/result")" = first ] || shows "half a drawing has the name: $(cat "$B/result")"
grep -qx 00half "$B"/*conflict* || shows "what was closed is in no file"
holds
