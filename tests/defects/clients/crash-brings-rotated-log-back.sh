#!/bin/bash
# Harm: wrong answer
# Promise: docs/semantics.md ("A file that was renamed to anything but a backup's name, as a log is when it is rotated, does not come back in place of its empty
#   successor after a crash"), P2, P20
# Needs: one fault
# Story: These are the calls of `logrotate` with `create`: it renames `pump.log` to `pump.log.1`, makes a new one, and sets its mode. The node crashes before
#   the close. Afterwards both names have all the old lines, at every site, with no conflict. The control saves the empty file first.
# Cause: The create refills the name, and so is the old file's next version (crates/tree/src/local/namespace.rs). The `fchmod` makes it durable
#   as half of a rewrite, whatever `were_to_be_replaced` said, and `set_aside_rewrite` (crates/tree/src/local/hold.rs) then brings the old bytes back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$S/pump.log" "pump 1 started"
settle
program logger
must does logger "os.rename('$S/pump.log', '$S/pump.log.1'); log = os.open('$S/pump.log', os.O_CREAT | os.O_EXCL | os.O_RDWR, 0o600); os.fchmod(log, 0o644)"
control && must does logger "os.fsync(log)"
must within 15 test -s "$B/pump.log.1"
must lab kill skarv
must lab start skarv
settle
must grep -q started "$B/pump.log.1"
! grep -qs started "$B/pump.log" || shows "the line is there twice: $(cd "$B" && grep . pump* | xargs -d '\n'); $(on bergen-1 conflicts)"
holds
