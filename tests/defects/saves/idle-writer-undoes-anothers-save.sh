#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; a restart of the node for the second half
# Story: A program has `plan` open, has overwritten one byte, and sits idle. Another program on that node empties the file, writes a whole new version, closes it
#   with success and exits. None of the first one's bytes is left. That is a save, yet `hawser wait` succeeds at skarv, which goes on showing the old version (P17).
#   After a clean restart bergen too falls back to the old version, and the save is a conflict copy (P8, P9, P20). An append or a `truncate` by name fares the same (P3).
# Cause: `Progress::change` (crates/fs/src/open/progress.rs) takes the worst of all open writers, also of one whose writes a later emptying has wiped out, and that one
#   stays among the holders. So the other's close is stored as a part of an unfinished rewrite (`writing` in save.rs), which `wait` does not wait for.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/plan" old
settle
program idle
must does idle "f = os.open('$B/plan', os.O_RDWR)"
control || must does idle "os.write(f, b'X')"
must python3 -c "with open('$B/plan', 'w') as f: f.write('new\n')"
sleep 3
wrong=
if on skarv-1 wait --timeout 8 >/dev/null 2>&1 && [ "$(cat "$S/plan")" != new ]; then wrong="wait succeeded, but skarv reads '$(cat "$S/plan")'. "; fi
must lab restart bergen-1
settle
[ "$(cat "$B/plan")" = new ] || wrong+="After a restart bergen reads '$(cat "$B/plan")', and has: $(ls "$B" | tr '\n' ' ')"
[ -z "$wrong" ] || shows "$wrong"
holds
