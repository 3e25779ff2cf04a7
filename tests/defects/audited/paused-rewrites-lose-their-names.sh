#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As in paused-save-by-delete-and-create-loses-its-name, with other saves under way when the node is given up: one that has made a backup, one
#   that has written a part, a shell's redirection, and a stale editor's. A colleague saves over one more file meanwhile. Each save must have its name
#   in the end, and only the two versions that were not seen may be copies. Breaks P8 and P20.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
W=$(mnt bergen-1) R=$(mnt bergen-2) S=$(mnt skarv-1)
names="aside part redirected stale contested"
for name in $names; do must save "$W/$name" first; done
settle
program writer
must does writer "os.chdir('$W'); open('stale').read()"
must save "$S/stale" "unseen at sea"
settle
must does writer "def begin(name): return os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.rename('aside', 'aside~'); files = [begin('aside')]
for name in 'part', 'stale', 'contested': os.unlink(name); files.append(begin(name))
os.write(files[1], b'the '); os.dup2(2, os.dup(files[1]))
opened = begin('redirected'); files.append(os.dup(opened)); os.close(opened)"
must lab pause bergen-1
must within 60 grep -q first "$R/contested"
must save "$R/contested" "unseen ashore"
must lab resume bergen-1
must does writer "for file in files: os.write(file, b'second'); os.fsync(file); os.close(file)
os.chdir('/')"
settle
for name in $names; do grep -q second "$S/$name" || shows "$name has lost its name: $(ls "$S" | xargs)"; done
[ "$(cat "$S"/*conflict* | xargs)" = "unseen ashore unseen at sea" ] || shows "the copies are $(cd "$S" && grep . -- *conflict* | xargs)"
holds
