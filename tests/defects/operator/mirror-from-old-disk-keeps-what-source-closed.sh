#!/bin/bash
# Harm: people get in who should not
# Promise: the table of `--mirror` in moving-in.md, and the rule: a node that comes back with an old disk catches up before it answers.
# Needs: one node of three with an old disk
# Story: The node that mirrors the old server is put back from a snapshot that is one pass old, and catches up. The source then closes a file that it had opened
#   for a day. The next pass leaves it open to all. It also gives an old version the name of a drawing that only Hawser's users have changed since.
#   `--compare` exits 0. The control only restarts the node.
# Cause: crates/import/src/mirror/memory.rs lies outside the site log, and nothing ties it to the tree. So what later passes did passes for work done in Hawser.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-2)/archive
pass() { on bergen-1 import "$T/old" --to archive --mirror "$@"; }
mkdir "$T/old"; echo secret >"$T/old/salaries"; chmod 600 "$T/old/salaries"; echo monday >"$T/old/hull"
must pass
must lab snapshot bergen-1 monday
chmod 644 "$T/old/salaries"; echo tuesday >"$T/old/hull"
must pass
must save "$A/hull" wednesday; settle
if control; then must lab kill bergen-1; else must lab roll-back bergen-1 monday; fi
must lab start bergen-1

chmod 600 "$T/old/salaries"
pass || holds "the pass says that something is wrong"
pass --compare || holds "the comparison says that something is wrong"
wrong=
! as 7001 cat "$A/salaries" 2>/dev/null || wrong+=" anybody can read the salaries;"
grep -q wednesday "$A/hull" || wrong+=" the drawing is back at $(cat "$A/hull");"
[ -z "$wrong" ] || shows "a pass and the comparison exited 0, and$wrong"
holds
