#!/bin/bash
# Harm: lost save
# Promise: P4 (a program that has read only an earlier version leaves the unseen one as a copy; any other unread replacement leaves a copy or a record).
# Needs: plain use, and one cut to make the conflicts
# Story: As in kept-copy-is-saved-over-without-trace, but the copy is moved over the original by hand, or the two sides were made apart, or the editor saves
#   by a rename, or the vessel itself keeps its copy. And a kept copy is overwritten, or deleted, by a program that has read nothing.
# Cause: A file that became the next version of another lost the mark of being new to that one's editors.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for name in moved renamed aboard overwritten deleted; do must save "$B/$name" "first draft"; done
settle
program cad
program plotter
must lab cut skarv
for name in moved apart renamed aboard overwritten deleted; do
    must does cad "f = open('$B/$name', 'w'); f.write('office $name'); f.flush(); os.fsync(f); f.close(); open('$B/$name').read()"
    must save "$S/$name" "survey $name"
done
must lab heal skarv
settle
must does plotter "assert 'office' in open('$S/aboard').read()"

if ! control; then
    must mv "$B/moved (conflict"* "$B/moved"
    must on bergen-1 conflicts
    for name in apart renamed overwritten deleted; do must on bergen-1 resolve "$B/$name" --keep copy; done
    must on skarv-1 conflicts
    must on skarv-1 resolve "$S/aboard" --keep copy
    settle
fi
for name in moved apart; do must does cad "f = open('$B/$name', 'w'); f.write('Tuesday'); f.close()"; done
must does cad "f = open('$B/new', 'w'); f.write('Tuesday'); f.close(); os.rename('$B/new', '$B/renamed')"
must does plotter "f = open('$S/aboard', 'w'); f.write('Tuesday'); f.close()"
must save "$B/overwritten" Tuesday
must rm "$B/deleted"
settle

lost=
for name in moved apart renamed aboard; do grep -rq "survey $name" "$S" || lost+=" $name"; done
for name in overwritten deleted; do grep -rq "survey $name" "$S" || on bergen-1 unread --json | grep -q "\"path\": \"$name\"" || lost+=" $name"; done
[ -z "$lost" ] || shows "the vessel's work has gone from:$lost"
holds
