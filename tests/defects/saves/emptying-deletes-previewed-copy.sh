#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: Relatives of empty-file-deletes-previewed-copy. The file manager truncates the original, moves an empty file over it, or makes an empty one and
#   deletes that too. The crew's copy must stay. Breaks P1. A file that it makes empty and then fills is a save, and replaces the copy that it had read.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
ways=(truncated renamed deleted)
must lab cut skarv
for way in "${ways[@]}" filled; do must save "$B/$way" "the office's"; must save "$S/$way" "$way at sea"; done
program manager
must does manager "os.chdir('$S'); [open(name).read() for name in os.listdir()]"
must lab heal skarv
settle
for way in "${ways[@]}" filled; do must grep -q "at sea" "$S/$way "*; done
must does manager "os.truncate('truncated', 0)
open('new', 'x').close(); os.rename('new', 'renamed')
os.unlink('deleted'); open('deleted', 'x').close(); os.unlink('deleted')
os.unlink('filled'); file = open('filled', 'x'); os.chdir('/')"
for way in "${ways[@]}"; do within 30 grep -rq "$way at sea" "$S" || shows "the copy of $way is gone"; done
must does manager "file.write('edited'); file.close()"
settle
for way in "${ways[@]}"; do grep -rq "$way at sea" "$B" || shows "the copy of $way is gone ashore"; done
! grep -rq "filled at sea" "$B" || shows "a copy that was saved over is back"
holds
