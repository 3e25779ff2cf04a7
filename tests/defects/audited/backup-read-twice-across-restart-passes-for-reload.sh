#!/bin/bash
# Harm: another site's work is replaced with no copy and no record.
# Promise: P4
# Story: An editor has a drawing loaded, and the office revises it. To save, the editor first backs the file up outside the tree. Its node restarts,
#   so it begins again: it backs the file up, and saves what it had loaded. Neither reading was a reload.
. "$(dirname "$0")/../lib.sh"

sites oslo bergen
O=$(mnt oslo-1) B=$(mnt bergen-1)
must save "$O/plan.dwg" first
settle
program editor
must does editor "loaded = open('$B/plan.dwg').read()"
must save "$O/plan.dwg" revised
settle
back_up() { must does editor "read = open('$B/plan.dwg').read(); open('$T/backup', 'w').write(read)"; }
back_up
sleep 1; must lab kill bergen; must lab start bergen
back_up
must does editor "open('$B/plan.dwg', 'w').write(loaded + 'edited')"
settle
grep -qx revised "$B"/plan* && holds "it is a copy"
must on bergen-1 unread "$B"
grep -q plan.dwg "$T/must.out" || shows "the office's revision has neither a copy nor a record"
holds
