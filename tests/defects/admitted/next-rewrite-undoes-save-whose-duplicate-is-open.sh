#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A program saves two reports by `close`, and keeps duplicates of the descriptors. Within 20 s a shell begins to rewrite each, one on the same
#   node and one on another. The site loses power. The names go back to the versions before the program's, and its saves are in no file. Breaks P1 and P9.
# Outcome: a close finishes nothing, so the name goes back, and the save is whole in a copy.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
for name in here there; do must save "$A/$name" first; done
settle
program solver
must does solver "for name in 'here', 'there':
    f = os.open('$A/' + name, os.O_WRONLY | os.O_TRUNC); os.write(f, b'second'); os.dup(f); os.close(f)"
for file in "$A/here" "$B/there"; do
    beside sh -c 'exec 3>"$0"; echo half >&3; : >"$1"; exec sleep 300' "$file" "$T/begun-${file##*/}"
    must within 60 ls "$T/begun-${file##*/}"
done
# Long enough for the nodes to learn that the files are still open. If one is slower, the close in `echo` has saved the half.
sleep 4
must lab kill bergen
kill -9 "${STARTED[@]}"
must lab start bergen
must within 60 test -s "$B/here"
settle
for name in here there; do
    [ "$(with_copies bergen-1 $name)" = "first | half | second" ] || lost+=" $name"
done
[ -z "${lost:-}" ] || shows "the confirmed save is in no copy beside the last finished version:$lost ($(cd "$B" && grep . -- * | xargs))"
holds
