#!/bin/bash
# Harm: needless copy
# Needs: one node of three is paused for over 10 s
# Story: A job is half-way through a rewrite and a new file, both durable, when its node is paused. Its neighbours show the last finished version, and the halves as copies.
#   The vessel must hear of none of that, and when the job has finished, no site may have a copy or a conflict.
# Cause: silence ended the holds, and what was set aside went into the log.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
A=$(mnt bergen-3) B=$(mnt bergen-2) S=$(mnt skarv-1)
must save "$A/plan" old
settle
program job
must does job "files = [os.open('$A/' + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ('plan', 'survey')]
for file in files: os.write(file, b'half')"
must sync "$A/plan" "$A/survey"
must lab pause bergen-3
must within 60 grep -q old "$B/plan"
[[ ! -e $B/survey && $(cat "$B/plan (conflict"* "$B/survey (unfinished"*) == halfhalf ]] || shows "the neighbour has $(ls -m "$B")"
must save "$B/later" later
must within 60 grep -q later "$S/later"
[ "$(ls -m "$S")" = "later, plan" ] || shows "during the pause the vessel has $(ls -m "$S")"
must lab resume bergen-3
must does job "for file in files: os.write(file, b' and the rest'); os.close(file)"
settle
has=$(cd "$S" && grep . -- * | xargs -d '\n')
[ "$has" = "later:later plan:half and the rest survey:half and the rest" ] || shows "in the end the vessel has $has"
[ "$(on skarv-1 conflicts --json | tr -d ' \n')" = "[]" ] || shows "a conflict is left"
holds
