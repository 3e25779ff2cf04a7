#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A logger has unsaved writes. Somebody else sets the log's time with `touch`, which succeeds. Other nodes go on showing the old time, and
#   if the node is killed the new one is lost. Breaks semantics.md, "Saves" (a change of an attribute is durable when it returns).
# Cause: a new time joined the staged writes, whoever had made those.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-2)/log" first
program logger
control || must does logger "os.write(os.open('$(mnt bergen-2)/log', os.O_WRONLY | os.O_APPEND), b'second')"
must touch -d @1000000000 "$(mnt bergen-2)/log"
must lab kill bergen-2
time=$(stat -c %Y "$(mnt bergen-1)/log") || untried "the log is gone"
[ "$time" = 1000000000 ] || shows "touch succeeded, and the log's time is $time"
holds
