#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor at skarv has loaded some drawings, and bergen's versions arrive. Colleagues at skarv then put other files with that work under
#   their names: in a copy of the directory, after deleting one, and over a file that had itself replaced the editor's. The editor saves them all.
#   It has also moved one aside and back itself.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/deck"
names="deck/copied deleted twice aside"
for name in $names; do must save "$B/$name" first; done
must save "$S/other" other
must lab settle
program editor
for name in $names; do must does editor "open('$S/$name').read()"; done
sleep 3
must mv "$S/other" "$S/twice"
sleep 3
must lab settle
for name in $names; do must save "$B/$name" "bergen's $name"; done
must lab settle
must cp -a "$S/deck" "$S/new"
for name in deleted twice; do must cp "$S/$name" "$S/$name.work"; done
must rm -r "$S/deck" "$S/deleted"
must does editor "import os; os.rename('$S/aside', '$S/aside.bak')"
sleep 3
must mv "$S/new" "$S/deck"
for name in deleted twice; do must mv "$S/$name.work" "$S/$name"; done
must does editor "os.rename('$S/aside.bak', '$S/aside')"
sleep 3
for name in $names; do must does editor "with open('$S/$name', 'w') as file: file.write('work of the editor')"; done
settle
lost=$(for name in $names; do grep -rq "bergen's $name" "$B" || echo "$name"; done)
[ -z "$lost" ] || shows "bergen's work was replaced unseen, with no copy: $(xargs <<<"$lost")"
holds
