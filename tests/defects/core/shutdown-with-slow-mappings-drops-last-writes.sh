#!/bin/bash
# Harm: lost data
# Promise: P50 (open files are saved at SIGTERM, also when nodes are stopped one after another).
# Needs: an orderly shutdown, many files that may be mapped, and a slow node
# Story: An office is shut down, node after node. The last has 900 files open for reading and writing, and a logger that writes on.
#   The second is slow while it stops. Lines that the logger has written are lost. In the control those files are open only for reading.
# Cause: crates/fs/src/fuse/mod.rs, `save_last_writes`, took writes while it collected the pages of mappings, and the neighbour left after 10 s.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
C=$(mnt bergen-3) access=O_RDWR
control && access=O_RDONLY
program modeller
must does modeller "from concurrent.futures import ThreadPoolExecutor
def make(folder):
    os.mkdir(folder); [os.mknod(f'{folder}/{n}') for n in range(30)]
    return [os.open(f'{folder}/{n}', os.$access) for n in range(30)]
files = list(ThreadPoolExecutor(30).map(make, [f'$C/models-{n}' for n in range(30)]))"
must lab stop bergen-1
beside python3 -c "import itertools, os, time
log, told = (os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT) for name in ('$C/survey.log', '$T/told'))
for n in itertools.count(): os.write(log, b'%d\n' % n); os.write(told, b'%d\n' % n); time.sleep(0.1)" 2>/dev/null
must within 60 test -s "$T/told"
second=$(pgrep -nf -- "serve.*$(data bergen-2)") || untried "the second node is not running"
beside python3 -c "import os, signal, time
node = os.pidfd_open($second)
for _ in range(100):
    signal.pidfd_send_signal(node, signal.SIGSTOP); time.sleep(0.15)
    signal.pidfd_send_signal(node, signal.SIGCONT); time.sleep(0.001)" 2>/dev/null
slowing=$!
must lab stop bergen-2
wait "$slowing"
must lab stop bergen-3
must lab start bergen
told=$(wc -l <"$T/told") kept=$(wc -l <"$C/survey.log")
[ "${kept:-0}" -ge "$told" ] || shows "the log has ${kept:-0} of $told lines"
holds
