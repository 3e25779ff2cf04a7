#!/bin/bash
# Harm: wrong answer
# Promise: P8; docs/semantics.md: "A program that empties the file and saves it does not wait for others that wrote to it earlier, on any node"
# Needs: one crash, and two nodes of a site
# Story: A job has emptied its results, and hangs. It is run again on another node, where it also empties the file, and writes. The first node is killed.
#   The second job writes the rest, and its fsync and close succeed. Yet the name has yesterday's results, and today's are a conflict copy,
#   though no byte of them is the dead job's. Before 767a67ac they had the name. In the control no node is killed.
# Cause: Likely crates/tree/src/local/resume.rs, `builds_on_anothers_half`: only `Overwrites::All` counts as a rewrite of its own, and emptying an empty file overwrites nothing.
#   It also shows if the first job's bytes are made durable only after the second's open.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/results" yesterday
must save "$A/alive" x
settle
program hung; program again
must does hung "os.open('$A/results', os.O_WRONLY | os.O_TRUNC)"
must sync "$A/results"
must does again "file = os.open('$B/results', os.O_WRONLY | os.O_TRUNC); os.write(file, b'to')"
if ! control; then
    # This lock comes free when the site has given the node up.
    must does hung "import fcntl; fcntl.flock(os.open('$A/alive', os.O_RDONLY), fcntl.LOCK_EX)"
    must lab kill bergen-3
    must flock -w 60 "$B/alive" true
    within 5 grep -q yesterday "$B/results"
fi
must does again "os.write(file, b'day'); os.fsync(file); os.close(file)"
[ "$(cat "$B/results")" = today ] || shows "$(cd "$B" && grep . results* | xargs -d '\n')"
holds
