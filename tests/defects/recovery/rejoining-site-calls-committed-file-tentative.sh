#!/bin/bash
# Harm: wrong answer
# Needs: a backup that is older than the log
# Story: The primary is restored from a backup that is older than the log, and rejoins over a slow link. Meanwhile it called a drawing `tentative` that had been
#   committed before the backup, and that nobody had touched since. It cannot tell until it has rejoined, and must say so.
# Cause: crates/replica/src/status.rs, `is_committed`, had two answers.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must on bergen-1 retention 2s --yes
must save "$B/hull.dwg" approved
settle
must lab snapshot bergen backup
forget bergen skarv
must lab cut bergen
must lab roll-back bergen backup
must lab start bergen
program watcher
must does watcher "
import threading
answers = set()
def watch():
    while True: answers.add(os.getxattr('$B/hull.dwg', 'user.hawser.state').decode())
threading.Thread(target=watch, daemon=True).start()"
must lab heal
must lab settle
must does watcher "with open('$T/said', 'w') as out: out.write(' '.join(sorted(answers)))"
case $(cat "$T/said") in
"committed unknown") holds ;;
*tentative*) shows "the drawing was called: $(cat "$T/said")" ;;
*) untried "the rejoining was not seen: $(cat "$T/said")" ;;
esac
