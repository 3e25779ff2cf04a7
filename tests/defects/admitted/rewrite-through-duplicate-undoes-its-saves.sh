#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A program keeps a file open, and saves it now and then: it empties it, writes through a duplicate of the descriptor, and closes that.
#   Its node is killed when it has just emptied the file, or written half of it. The name goes back to the version from before the program
#   began, and none of its saves is in any file. Breaks P1 and P9. Beside it is a program that closes a duplicate half-way, and goes on.
# Outcome: a close finishes nothing, so the name goes back, and the last save is whole in a copy.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
for name in emptied half locked goes-on; do must save "$B/$name" first; done
settle
program solver
must does solver "def begin(f, text): os.ftruncate(f, 0); os.pwrite(f, text, 0)"
must does solver "for name, last in ('emptied', b''), ('half', b'half'):
    f = os.open('$B/' + name, os.O_WRONLY)
    for text in b'second', b'third': d = os.dup(f); begin(d, text); os.close(d)
    begin(f, last)"
# This one pauses for long enough that the node looks why the file is still open.
must does solver "import fcntl, time; f = os.open('$B/locked', os.O_WRONLY); fcntl.flock(f, fcntl.LOCK_EX)
for text in b'second', b'third': d = os.dup(f); begin(d, text); os.close(d); time.sleep(2)
begin(f, b'')"
must does solver "f = os.open('$B/goes-on', os.O_WRONLY); begin(f, b'body'); os.close(os.dup(f)); os.pwrite(f, b'+more', 4)"
# Long enough for the node to learn that the files are still open. If it is slower, it has only the last save, which is as good.
sleep 4
must lab kill bergen
kill -9 "${STARTED[@]}"
must lab start bergen
must within 60 test -s "$B/half"
settle
all=$(cd "$B" && grep . -- * | xargs -d '\n')
for name in emptied half locked; do
    echo "$name: $(with_copies bergen-1 $name)"
    [ "$(cat "$B/$name")" = first ] || shows "a version that was not finished has the name: $all"
    grep -qx third "$B/$name (conflict"* || shows "the last confirmed save is in no copy: $all"
done
grep -q body "$B"/goes-on* || shows "what was closed half-way is in no file: $all"
holds "$all"
