#!/bin/bash
# Harm: one user fills every site's disk, and nobody can tell who
# Needs: an administrator
# Story: `usage` follows saves, moves and deletes, and tells a user only of their own. A quota that is set ashore refuses the write
#   that would exceed it on any node aboard. What two sites save apart arrives at both, although together it is too much.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1)
says() { local test=$1; shift; "$@" --json >"$T/said" && python3 -c "import json, sys; s = json.load(sys.stdin); sys.exit(not ($test))" <"$T/said"; }
expect() { says "$@" || shows "not $1: $(cat "$T/said")"; }
fill() { as "$1" dd if=/dev/urandom of="$2" bs=100kB count="$3" iflag=fullblock conv=fsync status=none; }
works() { "$@" >"$T/said" 2>&1 || shows "$* failed: $(cat "$T/said")"; }
fails_with() { local words=$1; shift; if "$@" >"$T/said" 2>&1 || ! grep -q "$words" "$T/said"; then shows "$* did not say $words: $(cat "$T/said")"; fi; }

must mkdir -m 777 "$B"/{hulls,hulls/h-204,scans,other}
must mkdir -m 700 "$B/secret"
must fill 7001 "$B/hulls/h-204/lines" 5
must fill 7002 "$B/scans/deck" 3
must fill 0 "$B/top" 1
settle
names="[(it['name'], it['bytes'] // 10**5) for it in s['children']]" users="[(it['uid'], it['bytes'] // 10**5) for it in s['users']]"
expect "(s['bytes'], s['files']) == (900000, 3) and $names == [('hulls', 5), ('scans', 3), ('top', 1)]" on skarv-2 usage
must mv "$S/hulls/h-204" "$S/scans/"
must rm "$S/top"
expect "$names == [('scans', 8)]" on skarv-2 usage
expect "$names == [('h-204', 5), ('deck', 3)] and $users == [(7001, 5), (7002, 3)]" on skarv-2 usage scans
must cp "$HAWSER" "$T/hawser"
expect "$names == [('deck', 3)] and $users == [(7002, 3)]" as 7002 "$T/hawser" usage "$S/scans"
fails_with "permission denied" as 7002 "$T/hawser" usage "$S/secret"
fails_with "only root" as 7002 "$T/hawser" quota --folder "$B/scans" 1GB
fails_with "only the primary" on skarv-1 quota --user 7001 1MB
fails_with "expected a size" on bergen-1 quota --user 7001 "1,5 GB"
fails_with "not a folder" on bergen-1 quota --folder scans/deck 1MB
expect "s == []" on bergen-1 quota

works on bergen-1 quota --user 7001 "1 MB"
works on bergen-1 quota --folder "$B/hulls" 0.4M
fails_with "quota exceeded" fill 0 "$B/hulls/large" 5
must rm "$B/hulls/large"
settle
works fill 7001 "$S/other/first" 5
must cp "$S/other/first" "$T/first"
for node in 1 2 3; do
    within 60 says "s['quotas_nearly_full'][0]['used_bytes'] == 10**6" on "skarv-$node" status || shows "status does not name the quota"
    fails_with "quota exceeded" fill 7001 "$(mnt "skarv-$node")/other/first" 6
    # The old version is back at the release, which follows the last close.
    within 60 cmp "$S/other/first" "$T/first" || shows "a refused rewrite has changed the file"
done
works fill 7001 "$S/other/first" 5
must rm "$S/other/first"
works fill 7001 "$S/other/second" 2
must mv "$S/hulls" "$S/other/hulls"
fails_with "quota exceeded" mv "$S/scans/h-204" "$S/other/hulls/"
works mv "$S/scans/deck" "$S/other/hulls/"
program writer
works does writer "held = open('$S/other/hulls/open', 'wb', 0); held.write(b'x' * 60000)"
fails_with "quota exceeded" truncate -s 60000 "$S/other/hulls/beside"
must within 60 test -d "$B/other/hulls"
works on bergen-1 quota --folder other/hulls 0
must within 60 says "s[0]['limit_bytes'] == 0" on skarv-1 quota
works does writer "held.close()"
settle
[ "$(stat -c %s "$B/other/hulls/open")" = 60000 ] || shows "a write that had returned is lost to a lower quota"

must lab cut skarv
works fill 7001 "$S/other/aboard" 3
works fill 7001 "$B/other/ashore" 3
must lab heal
settle
for name in aboard ashore; do works cmp "$B/other/$name" "$S/other/$name"; done
must lab stop bergen-1
must lab start bergen-1
fails_with "quota exceeded" fill 7001 "$B/other/more" 1
expect "(s[1]['uid'], s[1]['used_bytes']) == (7001, 1300000)" on bergen-1 quota
works fill 7001 "$B/other/ashore" 3
works on bergen-1 quota --user 7001 none
works fill 7001 "$B/other/more" 20

# The only quota is on a folder that goes away, and comes back for a save aboard.
works on bergen-1 quota --folder other/hulls 0.5MB
settle
must lab cut skarv
must rm -r "$B/other/hulls"
expect "s == []" on bergen-1 quota
works fill 7001 "$S/other/hulls/late" 1
must lab heal
settle
within 60 says "s" on bergen-1 quota || shows "the quota has not come back with its folder"
fails_with "quota exceeded" fill 7001 "$B/other/hulls/large" 5
holds
