#!/bin/bash
# Harm: lost data
# Promise: P32
# Needs: one infected workstation, and a full disk
# Story: Carol saves 600 drawings. An hour later ransomware encrypts them as her, which raises `destruction`, and then fills the disk.
#   The drawings were her own and new, so they gave way to those writes, and the alarm's command could not bring them back.
# Cause: crates/site/src/bytes/guarantee.rs went by the user id alone.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up < <(printf 'adjustable_clocks = true\n[[site]]\nname = "bergen"\ndisk_mib = 256\n')
must install -d -m 777 "$B/all"
must mkdir "$T/drawings"
head -c 24000000 /dev/urandom | split -b 40000 -d -a 3 --additional-suffix .dwg - "$T/drawings/"
must chmod -R a+rX "$T/drawings"
must as "$carol" cp -r "$T/drawings" "$B/all/"
settle
must lab clock bergen 3600
sleep 1
# shellcheck disable=SC2016
must as "$carol" bash -ec 'for part in {0..5}; do for file in "$0/$part"*; do echo "locked $file" >"$file"; done & done; wait' "$B/all/drawings"
alarm() { on bergen-1 status | grep 'overwritten or deleted about 600'; }
must within 60 alarm
fills "$carol"
must rm "$B/all/$carol"-*
read -ra words < <(alarm | cut -d'`' -f2)
(cd "$B" && "$HAWSER" "${words[@]:1}" --yes >"$T/said" 2>&1)
diff -rq "$T/drawings" "$B/all/drawings" >"$T/diff" || shows "$(wc -l <"$T/diff") of her drawings are gone: $(tail -n 1 "$T/said")"
holds
