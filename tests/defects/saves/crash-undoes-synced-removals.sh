#!/bin/bash
# Harm: wrong answer
# Promise: P2, P9, P52
# Needs: one fault
# Story: A job takes files from their names and syncs the directories, before or after it opens their successors. The site crashes.
#   The old files are back. Only the one whose directory another user has synced should be. In the control no successor is opened after the job's syncs.
# Cause: crates/tree/src/local/hold.rs gives the name back if the successor was opened before the sync, or is durable in part.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
for way in early late moved written finished stranger; do must mkdir "$B/$way"; must save "$B/$way/result" old; done
settle
program job
must does job "os.chdir('$B')
def sync(way): os.fsync(os.open(way, os.O_RDONLY))
def begin(way): return os.open(way + '/result', os.O_WRONLY | os.O_CREAT)
def maybe_begin(way): return os.open('/dev/null', os.O_WRONLY) if '${CONTROL:-}' else begin(way)
os.unlink('early/result'); sync('early'); maybe_begin('early')
os.unlink('late/result'); maybe_begin('late'); sync('late')
os.rename('moved/result', 'moved/result.bak'); sync('moved'); maybe_begin('moved')
os.unlink('finished/result'); sync('finished'); file = begin('finished'); os.write(file, b'new'); os.fsync(file)
os.unlink('stranger/result'); begin('stranger')
os.unlink('written/result'); sync('written'); os.write(maybe_begin('written'), b'half')"
control || must as 1001 sync "$B/written/result"
must as 1001 sync "$B/stranger"
must lab kill bergen-1
must lab start bergen-1
settle
! grep -ls old "$B"/{early,late,moved,written}/result | grep . || shows "those files are back"
grep -q old "$B/moved/result.bak" || shows "the backup is gone"
grep -q new "$B/finished/result" || shows "the finished file is gone"
control || grep -qr half "$B/written" || shows "what was durable is gone"
within 15 grep -q old "$B/stranger/result" || shows "another user's sync has cost a rewrite its last whole version"
holds
