#!/bin/bash
# One user's 200 jobs make files in one folder. Another user moves a file into that folder now and then. A third, on the same node,
# moves a file between two folders of their own, and waits for 0.3 s or more each time, instead of 10 ms.
# Harm: a folder takes one create a round on each node, 200 to 450 a second when the site is idle and 40 when it is busy. That is the p99 of `local crowd --skewed`.
#   Through a move the queue reaches users who never touch that folder.
# Cause: Linux holds the folder's lock while `create_file` (fs/src/fuse/files.rs) waits in `submit_and_show` (site/src/lib.rs). A move between folders
#   holds the mount's one rename lock while it waits for that.
# Remedy: answer a create without a full round, under a delegation of the folder.
# CONTROL=1: each job has a folder of its own, at the same rate.
# shellcheck source=../../../tests/defects/lib.sh
. "$(dirname "$0")/../../../tests/defects/lib.sh"
HERE=$(realpath "$(dirname "$0")")
sites office:3
A=$(mnt office-1)
must mkdir -m 777 "$A/mine" "$A/mine/a" "$A/mine/b" "$A/inbox" "$T/flags"
must as 7001 touch "$A/mine/a/f"
control && FOLDERS=200 || FOLDERS=1
beside "$HERE/jobs.py" "$A/jobs" --jobs 200 --folders "$FOLDERS" --rate 700 --seconds 12 --started "$T/flags/started" >"$T/jobs.out" 2>&1
JOBS=$!
must within 60 test -e "$T/flags/started"
beside as 7003 sh -c "for n in \$(seq 999); do [ ! -e '$T/flags/done' ] && : >'$A/inbox/x' && mv '$A/inbox/x' '$A/jobs/0/moved-'\$n || break; done"
sleep 1.5
median=$(python3 -c 'import os, sys, time
os.setgid(7000); os.setuid(7001); times, end, at = [], time.monotonic() + 9, [sys.argv[1] + "/a/f", sys.argv[1] + "/b/f"]
while time.monotonic() < end:
    began = time.monotonic(); os.rename(*at); times.append(time.monotonic() - began); at.reverse(); time.sleep(0.2)
print(int(sorted(times)[len(times) // 2] * 1000))' "$A/mine") || untried "the move failed"
touch "$T/flags/done"
wait $JOBS || shows "a file was wrong: $(cat "$T/jobs.out")"
said="$(head -n 1 "$T/jobs.out"); a stranger's median move took $median ms"
[ "$median" -lt 100 ] || shows "$said"
holds "$said"
