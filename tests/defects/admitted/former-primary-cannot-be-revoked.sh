#!/bin/bash
# Harm: security
# Needs: a thief
# Story: The primary has moved from bergen to oslo, and a node of bergen is stolen. It still holds the fleet's authority, which cannot be
#   replaced, so `hawser site revoke` refuses, and the only cure is a new fleet. docs/security.md admits it. Breaks P37.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
must lab settle
must on bergen-1 primary hand-over oslo --yes
must lab settle
if control; then stolen=skarv; else stolen=bergen; fi
must lab cut $stolen
on oslo-1 site revoke $stolen --yes >"$T/said" 2>&1 || shows "$(head -n 1 "$T/said")"
holds
