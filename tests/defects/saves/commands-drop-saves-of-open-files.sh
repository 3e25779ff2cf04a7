#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Relatives of resolve-drops-saves-of-open-file. A program has unsaved writes to each file that a command then removes or replaces. Its saves must
#   end in files, and so must what the command kept. Breaks P1.
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) B2=$(mnt bergen-2) S=$(mnt skarv-1)
for name in ours theirs copy redone restored; do must save "$B/$name" "first $name"; done
must chmod 600 "$B/restored"
settle
must save "$B/restored" second
must chmod 644 "$B/restored"
must lab cut skarv
for name in ours copy redone; do must save "$S/$name" "skarv $name"; done
for name in ours copy; do must save "$B/$name" "bergen $name"; done
must rm "$B/redone"
must lab heal skarv
settle
# A stale editor on the vessel makes the office's version the copy.
program sailor
must does sailor "open('$S/theirs').read()"
must save "$B/theirs" "bergen theirs"
settle
must does sailor "with open('$S/theirs', 'w') as file: file.write('skarv theirs\\n')"
settle
program cad
must does cad "import glob; paths = {name: '$B/' + name for name in ('ours', 'theirs', 'redone', 'restored')} | {'copy': glob.glob('$B/copy?*')[0]}
files = {name: os.open(path, os.O_RDWR) for name, path in paths.items()}
for name, file in files.items(): os.read(file, 99); os.write(file, b'work on %s\n' % name.encode())"
must on bergen-2 conflicts
must on bergen-2 resolve "$B2/ours" --keep copy
must on bergen-2 resolve "$B2/theirs" --keep copy
must on bergen-2 resolve "$B2/copy" --keep original
must on bergen-2 resolve "$B2/redone" --redo
kept=("skarv ours" "bergen theirs" "bergen copy")
first=$(on bergen-2 history "$B2/restored" | awk '/^  /{id = $1} END {print id}')
on bergen-2 restore "$B2/restored" --version "$first" 2>"$T/said" && shows "restore replaced a file that has unsaved writes"
must grep -q "is writing to it" "$T/said"
must does cad "for file in files.values(): os.fsync(file); os.close(file)"
settle
for name in ours theirs copy redone restored; do grep -qx "work on $name" "$S"/* || lost+=" $name"; done
[ -z "${lost:-}" ] || shows "confirmed saves are in no file:$lost"
for text in "${kept[@]}"; do
    grep -qx "$text" "$S"/* || shows "what the command kept is in no file: $text"
done
must on bergen-2 restore "$B2/restored" --version "$first"
settle
grep -qx "first restored" "$S/restored" || shows "the restore that was refused does not work after the close"
holds
