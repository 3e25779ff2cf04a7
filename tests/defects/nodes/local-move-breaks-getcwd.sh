#!/bin/bash
# Harm: wrong answer
# Needs: a race
# Story: On one node, a program stands in a directory that is moved on that same node, while another program keeps asking for its old path.
#   getcwd then fails with ENOENT, as for a deleted directory, until somebody looks the new path up.
# Cause: probably a lookup of the old name is answered ENOENT as the rename ends, and the kernel drops the entry that it has just moved.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
M=$(mnt bergen-1)
must mkdir -p "$M/p/run" "$M/q"
control || beside python3 -c 'import os, sys
while True: os.path.exists(sys.argv[1])' "$M/p/run"
timeout 100 python3 - "$M" <<'END'
import os, sys, time
os.chdir(sys.argv[1] + "/p/run")
old, new, end = sys.argv[1] + "/p/run", sys.argv[1] + "/q/run", time.time() + 25
while time.time() < end:
    os.rename(old, new)
    time.sleep(0.02)
    try: os.getcwd()
    except FileNotFoundError:
        time.sleep(2)
        try: os.getcwd()
        except FileNotFoundError: sys.exit(3)
    os.rename(new, old)
END
case $? in
0) holds ;;
3) shows "two seconds after a move on its own node, getcwd fails with ENOENT" ;;
*) untried "the program failed" ;;
esac
