#!/bin/bash
# Regression: yes, of 2f2c1080
# Harm: security: a file is set-user-id for Kari, with bytes that Ola wrote and she never saw. There is no record.
#   The mount is `nosuid`, so it takes effect only in a copy that keeps modes.
# Promise: P59 (a write by another user clears that bit); conflicts.md (a change of attributes is for the version that its author saw)
# Needs: plain use, two sites; one cut
# Story: At the office Kari makes her program, which only she may write, set-user-id. Later, on the vessel, she lets Ola write it, and he does.
#   On one machine his write would clear the bit, as it does in the control, which has no cut.
# Cause: crates/model/src/mode_change.rs, `mode_for`, keeps the bit that the vessel never saw, where its mode used to replace the office's.
#   And a save clears only the bit that its own site shows.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -d -m 755 -o 1001 -g 7000 "$B/bin"
must as 1001 sh -c "echo karis >'$B/bin/tool'; chmod 755 '$B/bin/tool'"
settle
control || must lab cut skarv
must as 1001 chmod u+s "$B/bin/tool"
if control; then settle; else sleep 3; fi
must as 1001 setfacl -m u:1002:rwx "$S/bin/tool"
must as 1002 sh -c "echo olas >'$S/bin/tool'"
control || must lab heal skarv
settle
must grep -q olas "$B/bin/tool"
[ -u "$B/bin/tool" ] && shows "Ola's bytes have owner and mode $(stat -c '%u %a' "$B/bin/tool")"
holds
