#!/bin/bash
# Harm: wrong answer
# Promise: P2, P20; the changelog ("A crash during `logrotate` no longer leaves the old lines under both names")
# Needs: one fault
# Story: A logger renames `pump.log` to `pump.log.1`, opens a new one as `>` does, and writes a line, which becomes durable by itself. The node crashes.
#   Both names then have the old lines, and the new line is a conflict copy. The control opens with O_APPEND.
# Cause: crates/tree/src/local/save.rs, `is_only_new`, spares only a successor that is empty. With bytes it is half of a rewrite of the file that has moved.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/pump.log" "pump started"
settle
program logger
must does logger "os.rename('$A/pump.log', '$A/pump.log.1'); log = open('$A/pump.log', 'ab' if '${CONTROL:-}' else 'wb', 0); log.write(b'pump stopped')"
must within 40 grep -q stopped "$B/pump.log"
must lab kill bergen-3
must lab start bergen-3
settle
! grep -q started "$B/pump.log" || shows "the old line is there twice: $(cd "$B" && grep . pump* | xargs -d '\n')"
holds
