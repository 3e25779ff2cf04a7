#!/bin/bash
# Harm: lost data
# Promise: P50 (open files are saved at SIGTERM, also when nodes are stopped one after another).
# Needs: an orderly shutdown, and many handles that are open for reading and writing
# Story: An office is shut down, node after node. On the last, 60 idle programs have 1,000 handles each, and a logger has just written a line.
#   The line is lost. In the control those handles are only for reading.
# Cause: at a neighbour's farewell, crates/node/src/last_saves.rs calls `Mount::save_last_writes`. Before that pauses or saves anything, it waits for
#   `site.confirmed()` and drops the pages once for each handle that could be mapped, one after another. The neighbour leaves after 10 s,
#   `confirmed()` then never returns, and writes are neither saved nor made to wait.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
C=$(mnt bergen-3) access=O_RDWR
control && access=O_RDONLY
for number in {1..60}; do
    must save "$C/model-$number" hull
    beside python3 -c "import os, signal
handles = [os.open('$C/model-$number', os.$access) for _ in range(1000)]
open('$T/open-$number', 'w').close(); signal.pause()"
done
for number in {1..60}; do must within 120 test -e "$T/open-$number"; done
program logger
must lab stop bergen-1
must does logger "log = os.open('$C/survey.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.fsync(log); os.write(log, b'sounding\n')"
must lab stop bergen-2
must lab stop bergen-3
must lab start bergen
grep -q sounding "$C"/survey* && holds "the line was kept"
shows "the logger's line is lost"
