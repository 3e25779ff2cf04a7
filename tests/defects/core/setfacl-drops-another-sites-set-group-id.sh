#!/bin/bash
# Harm: a confirmed `chmod` is undone with no record, and new files then get the wrong group.
# Promise: P2, P70. Nobody at the vessel touched that bit.
# Needs: plain use, two sites; one cut.
# Story: At the office Kari runs `chmod g+s` on the team's folder. On the vessel she lets Ola in with `setfacl`. In either order a local disk
#   keeps the bit. Here it is gone. The control has no `setfacl`.
# Cause: crates/model/src/attrs.rs, `ModeOfList`, keeps only the sticky bit of those that were set meanwhile. `chmod u+x` is lost likewise.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -d -m 755 -o 1001 -g 7000 "$B/bid"
settle
must lab cut skarv
control || must as 1001 setfacl -m u:1002:rwx "$S/bid"
must as 1001 chmod g+s "$B/bid"
sleep 3
must lab heal skarv
settle
[ -g "$B/bid" ] && holds "the bit is kept"
shows "the folder's mode is $(stat -c %a "$B/bid")"
