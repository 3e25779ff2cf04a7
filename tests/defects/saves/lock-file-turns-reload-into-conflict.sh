#!/bin/bash
# Harm: wrong answer
# Promise: P20, P81
# Needs: plain use
# Story: A job guards itself with the usual `9>lock; flock 9`, outside the tree. Each round it reads a counter, prints a line, and saves the next number.
#   The other site counts once between two rounds. Nothing is concurrent, and the job has read all of that version, yet it leaves a conflict copy.
#   In the control the lock file is opened with `9<>`.
# Cause: crates/fs/src/editors/rereadings.rs, `has_backup`: any new, empty file that is open for writing passes for the backup, though it stays empty,
#   and any output, also to a terminal or a socket, for its bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
count() { local number; flock 9; read -r number <"$B/counter"; echo "took number $number"; echo $((number + 1)) >"$B/counter"; }
round() { if control; then count 9<>"$T/lock"; else count 9>"$T/lock"; fi; }
must save "$B/counter" 100
round; settle
must sed -i s/101/102/ "$S/counter"; settle
round; settle
must grep -q 103 "$S/counter"
copies=$(find "$B" -name '*conflict*' -printf '%f')
[ -z "$copies" ] || shows "a job that had read all of the other site's version left $copies"
holds
