#!/bin/bash
# Harm: security: Ola reads what Kari saved where she had come through a closed folder
# Promise: K61
# Needs: one cut
# Story: Kari closes her folder ashore, and her shell goes into `bid` there. At sea Ola moves `bid` into the open. His move arrives, and then her shell makes a file.
#   In the control it does that before the move arrives.
# Cause: nothing had been saved in `bid` to guard it, and the node hears of no `chdir`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari" "$B/kari/bid"; settle
must lab cut skarv
must as 7002 mv "$S/kari/bid" "$S"
must as 7001 chmod 700 "$B/kari"
cd "$B/kari/bid" || untried "her shell cannot enter"
saves() { must as 7001 sh -c 'echo secret >prices'; }
if control; then saves; fi
must lab heal skarv; settle
control || saves
settle
as 7002 grep -sl secret {"$B","$S"}/bid/prices | grep . && shows "Ola reads the prices"
holds
