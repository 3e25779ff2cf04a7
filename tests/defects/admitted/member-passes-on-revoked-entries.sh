#!/bin/bash
# Harm: security
# Needs: a thief, and one fault
# Story: A vessel's only node is stolen, and its keys are revoked. The thief changes a drawing, and trades with another vessel, which has not heard of the
#   revocation. When that vessel returns, the office commits the thief's change. Breaks P37: revoked keys are refused. The honest vessel's own later
#   save must get through whatever is done about that.
# Cause: a site's log key outlives a revocation, and only links and bundles are refused.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terne
B=$(mnt bergen-1) S=$(mnt skarv-1) V=$(mnt terne-1)
must save "$B/hull.dwg" "as built"
settle
must lab cut bergen
must on bergen-1 site revoke skarv --yes
control || must save "$S/hull.dwg" "the thief's"
control || must within 60 grep -q thief "$V/hull.dwg"
must save "$V/log.txt" "honest work"
must lab heal
within 60 grep -q honest "$B/log.txt" || shows "the honest vessel's save does not reach the office"
within 10 grep -q thief "$B/hull.dwg" && shows "the office shows what the thief saved after the revocation"
holds
