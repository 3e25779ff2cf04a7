#!/bin/bash
# Harm: wrong answer
# Promise: P2, P10, P20; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s
# Story: As in rename-after-pause-moves-old-version, with more rewrites under way. Another node closes one to others during the pause, and renames one after it.
#   A colleague saves over one. The vessel must see no half under a name, and in the end only the colleague's version may be a copy. The control has no pause.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
A=$(mnt bergen-3) B=$(mnt bergen-2) S=$(mnt skarv-1)
names="closed moved deleted again contested"
for name in $names; do must save "$S/$name" old; done
settle
program job
must does job "files = {name: os.open('$A/' + name, os.O_RDWR) for name in '$names'.split()}
for file in files.values(): os.pread(file, 9, 0); os.ftruncate(file, 0); os.write(file, b'half'); os.fchmod(file, 0o666)"
must grep -q half "$B/closed"
if ! control; then
    must lab pause bergen-3
    must within 60 grep -q old "$B/contested"
    must save "$B/contested" colleague
fi
must chmod 600 "$B/closed"
control || must lab resume bergen-3
within 30 grep -q half "$B/moved" || shows "the old version keeps the name"
must mv "$B/moved" "$B/there"
must rm "$A/deleted"
must within 60 test -e "$S/there" -a ! -e "$S/deleted"
[ "$(cd "$S" && cat closed there again | xargs)" = "old old old" ] || shows "the vessel has a half: $(cd "$S" && grep . -- * | xargs)"
must does job "for file in files.values(): os.close(file)
with open('$A/again', 'w') as file: file.write('next')"
settle
has=$(cd "$S" && grep . -- * | sed 's/^.*conflict.*:/copy:/' | sort | xargs)
copy=" copy:colleague"
! control || copy=
[ "$has" = "again:next closed:half contested:half$copy there:half" ] || shows "the vessel has $has"
[ "$(stat -c %a "$S/closed")" = 600 ] || shows "the mode is $(stat -c %a "$S/closed")"
holds
