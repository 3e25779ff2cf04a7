#!/bin/bash
# Harm: wrong answer
# Needs: a clean stop
# Story: A node is stopped while a program is half-way through writing a new file. The half is kept, as it must be. But status at every site
#   calls it committed, with no word that it is unfinished.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
is_unfinished() { "$HAWSER" status "$1" | grep -q 'it is unfinished'; }
program export
must does export "whole = open('$S/whole.dwg', 'wb'); whole.write(b'all'); whole.close()"
must does export "half = open('$S/half.dwg', 'wb', buffering=0); half.write(b'half')"
must lab stop skarv; must lab start skarv; settle

[ ! -e "$B/half.dwg" ] && [ ! -e "$S/half.dwg" ] || shows "half a file has the real name"
half=$(cd "$B" && echo "half (unfinished from skarv "*").dwg")
[ "$(cat "$B/$half")" = half ] || shows "what had been written is not under the marked name"
is_unfinished "$S/$half" && is_unfinished "$B/$half" || shows "status does not call half a file unfinished"
! is_unfinished "$B/whole.dwg" || shows "status calls a closed file unfinished"
must save "$B/$half" "all of it"; settle
! is_unfinished "$S/$half" || shows "the file is still unfinished after it has been saved anew"
holds
