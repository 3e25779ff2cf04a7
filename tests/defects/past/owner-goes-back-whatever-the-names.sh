#!/bin/bash
# Harm: a restore that never finishes
# Needs: an ordinary user, in a fleet that ignores case
# Story: Ola respells names, makes a folder, and edits what he keeps read-only. He gets it all back, and the command that is
#   printed undoes that, although the folder's name is not UTF-8.
# shellcheck source=/dev/null disable=SC2016,SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
D=$T/data M=$T/mnt
must "$HAWSER" init --data "$D" --site one --case-insensitive --listen "127.0.0.1:$(free_port)"
must start_lone_node
cd "$M" || exit 2
top=$'bl\xe5\t\'s'
must install -d -o 7001 -g 7001 "$top"
must as 7001 bash -ec 'cd "$0"; mkdir Deck issued; for f in Hull Deck/plan issued/sheet; do echo old >$f; done; chmod -R a-w issued' "$top"
survey "$top" >"$T/old"
mark
must as 7001 bash -ec 'cd "$0"; mv Hull x; mv x HULL; rm -r Deck; mkdir DECK added; chmod -R u+w issued
    for f in DECK/PLAN issued/sheet issued/extra; do echo new >$f; done; chmod -R a-w issued' "$top"
survey "$top" >"$T/new"
as 7002 "$HAWSER" restore "$top" --at "$before" --yes >/dev/null 2>&1
survey "$top" | diff "$T/new" - || shows "somebody else could change it"
WHO=7001 back "$top"
survey "$top" | diff "$T/old" - || shows "it is not as it was"
as 7001 bash -c "\"\$0\" $(sed -n 's/^To undo this: hawser//p' "$T/said") --yes" "$HAWSER" >/dev/null || shows "the undo fails"
survey "$top" | diff "$T/new" - || shows "the undo is wrong"
holds
