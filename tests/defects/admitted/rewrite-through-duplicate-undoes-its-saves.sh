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
# Long enough for the node to learn that the files are still open.
sleep 4
for name in emptied half locked goes-on; do must within 60 is_known_unfinished bergen-1 "$B/$name"; done
must lab kill bergen
kill -9 "${STARTED[@]}"
must lab start bergen
must within 60 test -s "$B/half"
settle
# The close before the last is kept too, since the last need not have been the end of a save. What was written after the last need not be durable.
found=$(for name in emptied half locked goes-on; do echo "$name: $(with_copies bergen-1 $name)"; done | sed 's/ | half//; s/+more$//')
[ "$found" = "emptied: first | second | third
half: first | second | third
locked: first | second | third
goes-on: first | body" ] || shows "the files and their copies have: $(xargs -d '\n' <<<"$found")"
holds
