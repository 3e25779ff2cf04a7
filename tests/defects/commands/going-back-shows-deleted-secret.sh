#!/bin/bash
# Harm: security
# Promise: P166 (opening up a directory shares only its present content), P26. history.md, Who may: "A file that is restored after such a change comes back closed to all but its owner".
# Needs: plain use
# Story: A team's folder is closed to others. Its owner deletes the prices from it, and opens it to everybody. A colleague of the team then runs `restore --at`.
#   The folder's mode is not theirs to set, so it stays open, but the prices come back with their old mode, and everybody can read them.
# Cause: crates/past/src/route/planner.rs, attrs_for_old_bytes, goes by the attributes that the directories are planned to get (`placed`).
#   When that step is refused, Restorer::follow in crates/node/src/restore/to_time.rs carries on with the steps that relied on it.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
must install -d -o 1001 -g 7000 -m 2770 "$M/bid"
must as 1002 sh -c "umask 2; echo 'our prices' >'$M/bid/prices'"
must "$HAWSER" wait --data "$D"; sleep 3; at=$(date -u +%FT%TZ); sleep 1.2
must as 1001 rm "$M/bid/prices"; must as 1001 chmod 2775 "$M/bid"; must "$HAWSER" wait --data "$D"

if control; then as 1002 "$HAWSER" restore "$M/bid/prices"; else as 1002 "$HAWSER" restore "$M/bid" --at "$at" --yes; fi
ls -la "$M/bid"
! setpriv --reuid 1003 --regid 1003 --clear-groups cat "$M/bid/prices" || shows "somebody who was never in the team reads the prices"
holds
