#!/bin/bash
# Harm: a save is refused
# Promise: a rewrite in place at the same size always works (monitoring.md, Quotas); P6
# Needs: plain use, a quota that is exceeded
# Story: A viewer has had a file open since it was small. The file has grown, and its folder is now over its quota. `command > file`, with as many bytes
#   as the file has, gets EDQUOT. Without the viewer it works.
# Cause: crates/fs/src/quotas.rs: once the shell's emptying has been saved, only `size_at_open` remembers the size, and that dates from the
#   first open of the file on this node (open/file.rs), not from the writer's.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/scans"
must save "$B/scans/survey" small
program viewer
control || must does viewer "file = open('$B/scans/survey')"
head -c 900000 /dev/urandom >"$T/large"
must cp "$T/large" "$B/scans/survey"
must on bergen-1 quota --folder "$B/scans" 500kB
settle
cat "$T/large" >"$B/scans/survey" 2>"$T/said" || shows "a rewrite at the same size was refused: $(head -n 1 "$T/said")"
holds
