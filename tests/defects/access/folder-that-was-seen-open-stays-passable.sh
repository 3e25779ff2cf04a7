#!/bin/bash
# Harm: security: Ola reads what Kari saved in a closed folder
# Promise: K61
# Needs: one cut
# Story: Kari opens her private folder for a while. The vessel sails, and Ola moves `bid` out of it there. Ashore she closes it again, and saves prices in `bid`.
#   In the control it is closed for the first time.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
must as 7001 mkdir -m "$(control && echo 777 || echo 700)" "$B/kari"
must as 7001 mkdir -m 777 "$B/kari/bid"
must as 7001 touch "$B/kari/bid/notes"; settle
must as 7001 chmod 777 "$B/kari"; settle
must lab cut skarv
must as 7002 mv "$S/kari/bid" "$S/bid"
must as 7001 chmod 700 "$B/kari"
must as 7001 sh -c "echo secret >'$B/kari/bid/prices'"
must lab heal skarv; settle
as 7002 grep -rsl secret "$B/bid" "$S/bid" | grep . && shows "Ola reads the prices"
[ "$(cat {"$B","$S"}/kari/bid/prices | xargs)" = "secret secret" ] || shows "the prices are not where Kari saved them"
holds
