#!/bin/bash
# Harm: wrong answer; a private folder's path is opened to all
# Promise: P2, P20, P26; docs/semantics.md (what comes back is the conflict copy, "if its name is taken")
# Needs: plain use, on two nodes of a site
# Story: A job has a line staged for out/log. On another node a user runs `rm -r out; mkdir -m 700 out`, and saves new results there. The job ends.
#   The removed folder comes back and takes the name, with its old mode. The new one and all in it are moved to a conflict name. So out/results is gone,
#   and what the user saves in out/ from then on is open to everybody. Before 767a67ac the new folder stayed. In the control the job has synced its line.
# Cause: crates/tree/src/local/save.rs, `save_unshown` and `save_afresh`, revive the removed parent. It cannot merge with one of other rights, and the older gets the name.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
umask 022
must mkdir "$A/out"
must save "$A/out/log" begun
program job
must does job "log = os.open('$A/out/log', os.O_WRONLY | os.O_APPEND); os.write(log, b'done\n')"
! control || must does job "os.fsync(log)"
must rm -r "$B/out"
sleep 3
must mkdir -m 700 "$B/out"
must save "$B/out/results" new
must does job "os.close(log)"

must save "$B/out/salaries" secret
[ -e "$B/out/results" ] || shows "the tree is: $(cd "$B" && find out* -printf '%p (%m); ') a stranger reads '$(as 7002 cat "$B/out/salaries")'"
holds
