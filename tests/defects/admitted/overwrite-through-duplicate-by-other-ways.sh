#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: Relatives of overwrite-through-duplicate-undoes-its-saves, whose node is killed. What each last closed must be whole in some file, and no more open
#   than it was. None has finished its file, so the last finished version keeps each name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in again once patched children private header; do must save "$S/$name" first; done
must chmod 600 "$S/private"
settle
program solver
must does solver "import subprocess; os.chdir('$S')
def close(f, text, at=0): d = os.dup(f); os.pwrite(d, text, at); os.close(d)
def child(f, text): subprocess.run(['dd', 'status=none'], input=text, stdout=f, check=True); os.lseek(f, 0, 0)
fs = {name: os.open(name, os.O_WRONLY | os.O_CREAT) for name in 'again once patched children private header new'.split()}
for text in b'save 1', b'save 2', b'closed': close(fs['again'], text); child(fs['children'], text)
for name in 'once', 'private', 'new': close(fs[name], b'closed')
close(fs['patched'], b'c----d'); close(fs['patched'], b'lose', 1)
close(fs['header'], b'0 half'); close(fs['header'], b'1'); os.pwrite(fs['header'], b' more', 6)
for f in fs.values(): os.pwrite(f, b'XX', 0)"
# Opening a file up makes what has been written over it durable, as time would.
must chmod 666 "$S"/*
must does solver "os.chdir('/')"
sleep 2.5
must on skarv-1 wait --timeout 60
shown=$(cd "$B" && cat header once patched new 2>/dev/null | xargs)
[ "$shown" = "first first first" ] || shows "the office was shown what may be half a save: $shown"
must lab kill skarv-1
kill -9 "${STARTED[@]}"
must lab start skarv-1
has_ended() { grep -q XX "$B"/header*conflict*; }
must within 60 has_ended
settle
all=$(cd "$B" && grep . -- * | xargs -d '\n')
for name in again once patched children private new; do
    grep -qx closed "$B/$name"* || shows "the last confirmed save of $name is in no file: $all"
done
found=$(with_copies bergen-1 again)
[ "$found" = "first | XXosed | closed | save 2" ] || shows "what was saved again and again, and its copies, have: $found"
[ "$(cat "$B/header")" = first ] || shows "half a save has taken the name: $all"
mode=$(stat -c %a "$(grep -lx closed "$B"/private*)")
[ "$mode" = 600 ] || shows "a private save has come back with mode $mode"
holds "$all"
