#!/bin/bash
# Harm: wrong answer
# Promise: P10
# Needs: a crash within a second of a close
# Story: A launcher empties a report, hands it to a job that it detaches, and closes its own descriptor. The node stops dead before the job has written.
#   The last finished report must keep its name. The close may have been meant, so there may be an empty copy, and nothing else.
# Cause: no descendant of the launcher had the file open, so its close passed for the last.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
must within 60 save "$M/report" "the last report"
program launcher
must does launcher "import signal, subprocess
alive, _ = os.pipe(); output = os.open('$M/report', os.O_WRONLY | os.O_TRUNC)
subprocess.run(['setsid', '-f', 'cat'], stdin=alive, pass_fds=[output])
os.close(output); os.kill($NODE_PID, signal.SIGSTOP)"
kill_lone_node
must start_lone_node
must within 60 save "$M/other" "the node serves again"
[ "$(cat "$M/report")" = "the last report" ] || shows "the report has $(stat -c %s "$M/report") bytes"
[ "$(cat "$M"/report*)" = "the last report" ] || shows "there are more bytes, in $(ls -m "$M")"
holds
