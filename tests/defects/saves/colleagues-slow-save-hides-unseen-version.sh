#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor at skarv has loaded a drawing. Bergen's version arrives. A colleague at skarv copies it to a working name, adds to that, and 3 s later moves it
#   back over the drawing. The editor saves, having read neither. Bergen's work and the colleague's are now only in the history: no copy, no record. With a `mv` within
#   2 s there is a copy. The same happens if the directory is removed and brought back by `hawser restore`, or replaced by a `cp -a` of itself. Breaks P4, and conflicts.md's
#   "It makes no difference if somebody at your own site has saved on top of the other site's version meanwhile". (That page's "if you opened another file, which your site deleted,
#   the last save wins" may be meant to excuse it, but no user deleted anything.)
# Cause: a file that is not new only moves to the name (tree/src/local/namespace.rs, `rename`), and does not inherit `adopted` from the foreign version that it replaces.
#   stale.rs, `is_rival`, then finds that the editor's file was removed by this site, and lets the last save win.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" first
must lab settle
program editor
must does editor "open('$S/hull.dwg').read()"
must save "$B/hull.dwg" "work of bergen"
must lab settle
must cp "$S/hull.dwg" "$S/working.dwg"
must sh -c "echo 'work of a colleague' >>'$S/working.dwg'"
control || sleep 3
must mv "$S/working.dwg" "$S/hull.dwg"
sleep 3
must does editor "with open('$S/hull.dwg', 'w') as file: file.write('work of the editor')"
settle
grep -rq "work of bergen" "$B" || shows "bergen's work was replaced unseen, with no copy: $(ls "$B" | xargs)"
holds
