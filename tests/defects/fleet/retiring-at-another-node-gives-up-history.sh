#!/bin/bash
# Harm: lost data
# Needs: an administrator's command, and a cut
# Story: The link breaks while `site retire` fetches a vessel's deleted drawing. The command refuses.
#   It is run again at another node of the same office, with the link still down. That retires the site for good, and the drawing
#   cannot be restored. P32, P38; docs/fleet.md: "If ... the link breaks, the site stays a member: run it again."
# Cause: `owing_history` (crates/node/src/serve.rs) is in the memory of one node.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\n[[site]]\nname = "skarv"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n')
B=$(mnt bergen-1) S=$(mnt skarv-1)
settle; must lab cut skarv
head -c 2M /dev/urandom >"$T/hull.dwg"; must cp "$T/hull.dwg" "$S/"; sleep 3; must rm "$S/hull.dwg"; sleep 3
must lab heal; settle
must on bergen-1 wait --site skarv --timeout 30
must lab reshape skarv --rate-mbit 2 --round-trip-ms 100
beside sh -c "sleep 2; '$HAWSER' lab cut skarv"
on bergen-1 site retire skarv --yes >"$T/first" 2>&1 || {
    control && must lab heal
    on bergen-2 site retire skarv --yes >/dev/null || holds "it refuses again"
}
must lab heal; sleep 5
on bergen-1 restore "$B/hull.dwg" && cmp "$T/hull.dwg" "$B/hull.dwg" && holds
shows "after '$(grep hint "$T/first")' it was run at bergen-2, exited with 0, and the drawing is gone"
