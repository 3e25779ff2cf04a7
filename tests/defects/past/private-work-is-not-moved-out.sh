#!/bin/bash
# Harm: a leak
# Needs: a restore of a private folder
# Story: A form and a folder are moved into a private one, and Kari fills them in. Going back does not carry her work into the open.
#   What she has not touched does go back, and so does everything if her work is undone too.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
init_lone_node
must start_lone_node
cd "$M" || exit 2
must install -d -m 700 -o 7002 hers
must install -d -m 777 all all/folder
must as 7002 bash -ec 'echo blank >all/form; echo plain >all/untouched'
survey . >"$T/old"
mark
must mv all/* hers
must "$HAWSER" log
must as 7002 bash -ec 'echo secret >hers/form; echo secret >hers/folder/new'

for wish in hers ". --by 0"; do
    read -ra words <<<"$wish"
    "$HAWSER" restore "${words[@]}" --at "$before" --yes >"$T/said" 2>&1
    [ -z "$(as 7001 grep -rs secret .)" ] || shows "restore $wish lets Ola read her work"
    [ "$(grep -c 'left out.*closed directory' "$T/said")" = 2 ] || shows "it says: $(cat "$T/said")"
    [ -e all/untouched ] || shows "what is unchanged has not gone back"
done
back .
survey . | diff "$T/old" - || shows "the whole tree does not go back"
holds
