#!/bin/bash
# Regression: yes, of 2f2c1080. conflicts.md describes the new rule, so this may be meant.
# Harm: security: anybody can read and write a file whose owner's last word was `chmod 400`. There is no record.
# Promise: P70; conflicts.md ("The later one holds")
# Needs: plain use, two sites; one cut
# Story: Kari's file has mode 600 and an old access list. At the office she makes it 666. Later, on the vessel, she makes it 400.
#   It ends as 466, which neither order gives on one machine. In the control it has no list.
# Cause: crates/model/src/mode_change.rs, `mode_for`: a change that takes only the owner's bits narrows nothing else.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -d -m 755 -o 1001 -g 7000 "$B/bid"
must as 1001 sh -c "echo final >'$B/bid/prices'"
control || must as 1001 setfacl -m u:1002:r "$B/bid/prices"
must as 1001 chmod 600 "$B/bid/prices"
settle
must lab cut skarv
must as 1001 chmod 666 "$B/bid/prices"
sleep 3
must as 1001 chmod 400 "$S/bid/prices"
sleep 3
must lab heal skarv
settle
as 1003 test -w "$B/bid/prices" && shows "anybody may write it, as its mode is $(stat -c %a "$B/bid/prices")"
holds
