#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Relatives of reopened-output-of-appender-publishes-fragment: under `>>`, before the job's first line, by a child, and through another descriptor.
#   No fragment may reach the vessel, and each job's output must once it ends. A job that empties its own log by name has saved that, as before.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
declare -A jobs=(
    [appended]='exec >>appended 2>&1; echo title; echo warning >/dev/stderr'
    [unwritten]='exec 1<>unwritten 2>&1; echo warning >/dev/stderr'
    [child]='exec >>child 2>&1; echo title; echo warning | tee /dev/stderr >/dev/null'
    [third]='exec 3<>third; echo title >&3; echo warning >/dev/fd/3'
)
for name in "${!jobs[@]}" log; do must save "$B/$name" old; done
settle
for name in "${!jobs[@]}"; do beside bash -c "cd '$B'; ${jobs[$name]}; : >'$T/$name'; exec sleep 600"; done
for name in "${!jobs[@]}"; do must within 60 test -e "$T/$name"; done
beside bash -c "cd '$B'; exec >>log; echo line; echo emptied >log; exec sleep 600"
within 60 grep -q emptied "$S/log" || shows "a log that was emptied by name is held back"
must save "$B/later" later
must within 60 grep -q later "$S/later"
for name in "${!jobs[@]}"; do
    [ "$(cat "$S/$name")" = old ] || shows "while the job runs, the vessel's '$name' reads '$(xargs <"$S/$name")'"
done
kill "${STARTED[@]}"
for name in "${!jobs[@]}"; do within 60 grep -q warning "$S/$name" || shows "'$name' does not arrive after its job has ended"; done
holds
