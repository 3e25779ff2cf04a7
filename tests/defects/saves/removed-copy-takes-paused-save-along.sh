#!/bin/bash
# Harm: lost data
# Promise: P1
# Needs: one node of three is paused for over 10 s
# Story: A job is half-way through a rewrite and a new file when its node is paused. A colleague tidies up the two halves, which are shown as copies, and
#   touches neither real name. The node returns, and the job writes the rest, syncs and closes. Those saves must be in some file. In the control nobody tidies up.
#   0ec16ca0 loses only the rewrite, since a new file kept its name.
# Cause: the job's handles are those of the copies, so it goes on in files that have been unlinked.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/plan" old
settle
program job
must does job "files = [os.open('$A/' + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ('plan', 'survey')]
for file in files: os.write(file, b'half')"
must sync "$A/plan" "$A/survey"
must lab pause bergen-3
must within 60 grep -q old "$B/plan"
control || rm -f "$B"/*" ("*
must lab resume bergen-3
must within 60 save "$A/later" later
must does job "for file in files: os.write(file, b' and the rest'); os.fsync(file); os.close(file)"
for name in plan survey; do grep -qs "half and the rest" "$B/$name"* || lost+=" $name"; done
[ -z "${lost:-}" ] || shows "these saves are in no file:$lost. The site has $(cd "$B" && grep . -- * | xargs)"
holds
