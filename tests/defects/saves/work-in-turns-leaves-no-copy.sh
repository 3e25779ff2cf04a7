#!/bin/bash
# Harm: needless conflicts
# Needs: ordinary use
# Story: Two sites take turns at a build, at a git work tree, at a nightly `rsync`, and at a drawing that is saved with a backup. Nothing is concurrent, so none may
#   leave a copy, and the drawing no lasting record. One command dismisses the rest. It prints what each has left, and works with release 0.2 as far as that.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@a GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@a GIT_CONFIG_GLOBAL=/dev/null
must mkdir "$B"/{build,rsync,drawing} "$T/survey"
must git init -qb main "$T/origin"
# change DIRECTORY TEXT COUNT: rewrites the first of twenty sources.
change() { for n in $(seq "$3"); do echo "int f$n(void) { return $2; }" >"$1/f$n.c"; done; }
commit() { change "$T/origin" "$@" && git -C "$T/origin" add -A && git -C "$T/origin" commit -qm "$1"; }
must commit 0 20
must git clone -q "$T/origin" "$B/git"
change "$B/build" 0 20; change "$T/survey" 0 20
# shellcheck disable=SC2016
echo 'all.so: $(patsubst %.c,%.o,$(wildcard *.c)); cc -shared -o $@ $^' >"$B/build/Makefile"
must make -C "$B/build"
must rsync -a "$T/survey/" "$B/rsync"
must save "$B/drawing/hull.dwg" "as built"
settle

for turn in 1 2 3 4; do
    if ((turn % 2)); then at=$S; else at=$B; fi
    must sed -i "s/return .*;/return $turn;/" "$at"/build/f{1..5}.c
    must make -C "$at/build"
    must commit "$turn" 5
    must git -C "$at/git" pull -q
    must git -C "$at/git" checkout -q HEAD~
    must git -C "$at/git" checkout -q main
    change "$T/survey" "$turn$turn" 5
    must rsync -a --no-whole-file "$T/survey/" "$at/rsync"
    must python3 -c "import os; os.chdir('$at/drawing'); text = open('hull.dwg').read()
with open('hull.tmp', 'w') as file: file.write(text + '$turn')
os.path.exists('hull.bak') and os.unlink('hull.bak'); os.rename('hull.dwg', 'hull.bak'); os.rename('hull.tmp', 'hull.dwg')"
    settle
done

# records SITE FOLDER PATTERN: how many of those that the site has left match.
records() { on "$1-1" unread "$(mnt "$1-1")/$2" | grep -c "$3"; }
for work in build git rsync drawing; do
    echo "$work: $(find "$B/$work" -name '*conflict*from*' | wc -l) copies," \
        "$(($(records bergen $work "saved by") + $(records skarv $work "saved by"))) records," \
        "$(($(records bergen $work "kept until") + $(records skarv $work "kept until"))) of them lasting"
done
on bergen-1 conflicts
[ "$(on bergen-1 conflicts --json | tr -d ' \n')" = "[]" ] || shows "there are conflicts"
[[ $(lasting bergen-1) != *drawing* ]] || shows "the drawing has a lasting record"
on skarv-1 resolve "$S" --unread --dismiss || shows "the records cannot be dismissed"
settle
[ "$(on bergen-1 conflicts)" = "No open conflicts." ] || shows "some are left: $(on bergen-1 conflicts)"
holds
