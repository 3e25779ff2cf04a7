#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: As in rewrite-through-duplicate-undoes-its-saves, but the program writes each save over the last, and only then cuts the file to its length.
#   Its node is stopped half-way through one. The name goes back to the version from before the program began, and its last
#   confirmed save is whole in no file. In the control it empties the file first. Breaks P1 and P9.
# Cause: a write after the close of a duplicate makes that close, and every later one, a pause in one rewrite.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must save "$B/result" first
settle
program solver
must does solver "f = os.open('$B/result', os.O_WRONLY)
def write(f, text):
    if '$(control && echo empties)': os.ftruncate(f, 0)
    os.pwrite(f, text, 0)
for text in b'second', b'third': d = os.dup(f); write(d, text); os.ftruncate(d, len(text)); os.close(d)
write(f, b'fo')"
must lab stop bergen
kill -9 "${STARTED[@]}"
must lab start bergen
has_ended() { ls "$B"/*conflict*; }
must within 60 has_ended
all=$(cd "$B" && grep . -- * | xargs -d '\n')
grep -qx third "$B"/* || shows "the last confirmed save is in no file: $all"
holds "$all"
