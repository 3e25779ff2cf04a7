#!/bin/bash
# Harm: security
# Needs: a thief, and an administrator's command
# Story: A vessel's only node is stolen, and its keys are revoked. The thief changes a drawing on it, and gets a bundle applied at the office. The
#   change is committed in the vessel's name. docs/security.md admits it. Breaks P37: revoked keys are refused.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
must lab cut skarv
must on bergen-1 site revoke skarv --yes
control || must save "$S/hull.dwg" "the thief's"
sleep 3
mkdir "$T/disk"
must on skarv-1 bundle export "$T/disk"
on bergen-1 bundle apply "$T/disk"
within 10 grep -q thief "$B/hull.dwg" && shows "the office shows what the thief saved after the revocation"
holds
