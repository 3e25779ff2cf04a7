#!/bin/bash
# Story: The sites are apart. At one, Alice takes the secret rows out of two tables in her closed folders, and opens those. At the other she saves new shapes,
#   which carries the old tables along. She does it both ways round, so that each change is once committed first. A third layer gets new shapes at both.
# Harm: the old table is a current file in the open folder, and Bob reads the secret.
# Promise: opening something up shares only its present content, and all of that.
# Cause: the carried table was a new version, which the concealment of the old one did not reach.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for folder in ashore aboard both; do
    must install -d -o 7001 -g 7001 -m 700 "$B/$folder"
    must as 7001 sh -c "cd '$B/$folder'; umask 022; echo shapes >wrecks.shp; echo SECRET rows >wrecks.dbf"
done
settle
must lab cut skarv
must as 7001 sed -i s/SECRET/public/ "$B/ashore/wrecks.dbf" "$S/aboard/wrecks.dbf"
must as 7001 sed -i s/shapes/more/ "$S/ashore/wrecks.shp" "$B/aboard/wrecks.shp" "$B/both/wrecks.shp"
must as 7001 sed -i s/shapes/fewer/ "$S/both/wrecks.shp"
sleep 3
must as 7001 chmod 755 "$B/ashore" "$S/aboard" "$B/both"
must lab heal; settle
for top in "$B" "$S"; do
    read=$(cd "$top" && as 7002 grep -ls SECRET -- ashore/* aboard/*)
    [ -z "$read" ] || shows "Bob reads what Alice had taken out, in: $read"
    as 7002 cat "$top"/both/* >/dev/null || shows "Bob is refused a table that nobody has changed"
done
holds
