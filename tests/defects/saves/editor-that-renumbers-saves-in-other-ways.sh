#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads a sheet, and another site's version of it arrives. The editor renumbers or swaps its sheets, and then saves that one under
#   its new number, in one of three ways. That version must be kept, whoever has saved the other sheet. An editor that has read it must leave no copy.
# Cause: as in editor-that-renumbers-leaves-no-copy.sh.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
stories=$(echo {stale,both,own,read}-{shift,swap,exchange,reversed}-{place,over,anew})
program editor
must does editor "
import ctypes
def write(path, text):
    with open(path, 'w') as file: file.write(text)
def renumber(how):
    if how in ('shift', 'swap'): os.rename('s1', 's2'); os.rename('s0', 's1')
    if how == 'shift': return 's2'
    if how == 'swap': os.rename('s2', 's0')
    else:
        first, second = (b's0', b's1') if how == 'exchange' else (b's1', b's0')
        assert ctypes.CDLL(None).renameat2(-100, first, -100, second, 2) == 0
    return 's0'
def play(top, story):
    reader, how, way = story.split('-')
    os.chdir(top + '/' + story)
    if reader == 'read': open('s1').read()
    path = renumber(how)
    if way == 'anew': os.unlink(path)
    write('new' if way == 'over' else path, 'work of the editor')
    if way == 'over': os.rename('new', path)
    os.chdir('/')"
for story in $stories; do
    must mkdir "$B/$story"
    must save "$B/$story/s0" cover
    must save "$B/$story/s1" first
done
settle
for story in $stories; do
    must does editor "open('$S/$story/s1').read()"
    case $story in
    both-*) must does editor "open('$S/$story/s0').read()" ;;
    own-*) must save "$S/$story/s0" "cover of skarv" ;;
    esac
    must save "$B/$story/s1" "work of bergen"
done
settle
for story in $stories; do must does editor "play('$S', '$story')"; done
settle
wrong=
for story in $stories; do
    [[ $story == read-* ]] && wanted=no || wanted=yes
    grep -rq "work of bergen" "$B/$story" && kept=yes || kept=no
    [ $kept = $wanted ] && grep -rq "work of the editor" "$B/$story" && grep -rq cover "$B/$story" || wrong+=" $story"
done
[ -z "$wrong" ] || shows "the wrong versions are kept:$wrong"
holds
