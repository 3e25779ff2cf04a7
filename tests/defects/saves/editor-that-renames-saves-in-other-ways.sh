#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads a file, and renames it once or twice. Another site's version comes before that or after, saved in place or moved over the
#   name. The editor then saves, in one of four ways. That version must be kept, and only once. An editor that has read it must leave no copy,
#   and nor must editors at two sites that take turns at a file and at its backup.
# Cause: as in editor-that-renames-its-file-leaves-no-copy.sh and editor-that-renamed-earlier-misses-replacement.sh.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
stories=$(echo {before,twice,after,moved,read}-{place,over,anew,aside})
program editor
program colleague
for who in editor colleague; do
    must does $who "
def write(path, text):
    with open(path, 'w') as file: file.write(text)
def save(way, path, text, backup='.kept'):
    if way == 'anew': os.unlink(path)
    if way == 'aside': os.rename(path, path + backup)
    write(path + '.new' if way == 'over' else path, text)
    if way == 'over': os.rename(path + '.new', path)
    if way == 'aside' and backup == '.kept': os.unlink(path + backup)"
done
for story in $stories turns; do
    must mkdir "$B/$story"
    must save "$B/$story/draft" first
    [[ $story != moved-* ]] || must save "$B/$story/working" "work of bergen"
done
settle
for story in $stories; do
    must does editor "open('$S/$story/draft').read()"
    case $story in before-* | twice-* | read-*) must save "$B/$story/draft" "work of bergen" ;; esac
done
settle
for story in $stories; do
    must does editor "os.chdir('$S/$story')"
    case $story in
    twice-*) must does editor "os.rename('draft', 'second'); os.rename('second', 'final')" ;;
    read-*) must does editor "open('draft').read(); os.rename('draft', 'final')" ;;
    *) must does editor "os.rename('draft', 'final')" ;;
    esac
done
settle
for story in $stories; do
    case $story in
    after-*) must save "$B/$story/final" "work of bergen" ;;
    moved-*) must mv "$B/$story/working" "$B/$story/final" ;;
    esac
done
settle
for story in $stories; do must does editor "save('${story#*-}', '$S/$story/final', 'work of the editor')"; done
for turn in "editor $S" "colleague $B" "editor $S"; do
    must does "${turn% *}" "path = '${turn#* }/turns/draft'; save('aside', path, open(path).read() + 'more', '.earlier')"
    settle
done
wrong=
for story in $stories; do
    [[ $story == read-* ]] && wanted=0 || wanted=1
    kept=$(grep -rl "work of bergen" "$B/$story" | wc -l)
    [ "$kept" = $wanted ] && grep -q "work of the editor" "$B/$story/final" || wrong+=" $story ($kept)"
done
[ -z "$wrong" ] || shows "bergen's work is kept the wrong number of times:$wrong"
[ "$(ls "$B/turns" | xargs)" = "draft draft.earlier" ] || shows "taking turns left a copy: $(ls "$B/turns" | xargs)"
holds
