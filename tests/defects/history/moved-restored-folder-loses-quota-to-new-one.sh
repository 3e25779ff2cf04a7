#!/bin/bash
# Harm: a quota ends in silence, though no administrator has ended it.
# Story: Two folders with quotas are deleted and restored, one by name and one to a time. Each is moved, and a new folder is made at its old place.
#   The quota must stay with the restored one.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
for name in scans plots; do
    must mkdir "$B/$name"; must save "$B/$name/first" scan; must on bergen-1 quota --folder "$B/$name" 1MB
done
settle
AT=$(date -u +%FT%TZ); sleep 1
must rm -r "$B/scans" "$B/plots"
settle
must on bergen-1 restore "$B/scans"
must on bergen-1 restore "$B/plots" --at "$AT" --yes
for name in scans plots; do must mv "$B/$name" "$B/$name-2026"; must mkdir "$B/$name"; done
settle
fits() { dd if=/dev/urandom of="$1/next" bs=1M count=3 conv=fsync 2>/dev/null; }
for name in scans plots; do
    ! fits "$B/$name-2026" || shows "3 MB went into the restored folder of 1 MB: $(on bergen-1 quota)"
    fits "$B/$name" || shows "the new $name has a quota: $(on bergen-1 quota)"
done
holds
