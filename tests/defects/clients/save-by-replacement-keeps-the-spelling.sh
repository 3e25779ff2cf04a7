#!/bin/bash
# Harm: a save counts as a move, to which another site's real move gives way
# Promise: P39, P31, P168
# Needs: plain use, --case-insensitive
# Story: Programs save files whose names they type in small letters: by a rename, with a backup, and by deleting first. Each name keeps its spelling.
#   Those that mean to change it still do: by way of another name, or by deleting the old spelling as git does. In the control the saves use the true names.
# Cause: the new version took the name as it was typed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(echo 'case_insensitive = true'; topology_of bergen)
cd "$(mnt bergen-1)" || untried cd
for name in Aft Bow Cog Dam Eel Fin; do must save "$name" old; done
must python3 -c "import os
typed = str if '${CONTROL:-}' else str.lower
def write(name): open(name, 'w').close()
write('new'); os.rename('new', typed('Aft'))
os.rename(typed('Bow'), 'bow~'); write(typed('Bow')); os.unlink('bow~')
write('new'); os.rename('Cog', '1.tmp'); os.rename('new', typed('Cog')); os.unlink('1.tmp')
os.unlink(typed('Dam')); write(typed('Dam'))
os.rename('eel', '2.tmp'); os.rename('2.tmp', 'eel')
os.unlink('Fin'); write('fin')"
[ "$(LC_ALL=C ls -m)" = "Aft, Bow, Cog, Dam, eel, fin" ] || shows "the names are $(ls -m)"
holds
