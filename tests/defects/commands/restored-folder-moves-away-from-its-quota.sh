#!/bin/bash
# Harm: a quota ends in silence
# Promise: monitoring, Quotas: a folder's quota "follows it when it is moved".
# Needs: plain use
# Story: A folder with a quota is deleted, restored, and then renamed. The quota stays with the old name. In the control it is not renamed.
# Cause: crates/tree/src/rulings.rs, `under_quota_of`, finds a deleted folder's heir by its place.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/scans"
must save "$B/scans/first" scan
must on bergen-1 quota --folder "$B/scans" 1MB
settle
must rm -r "$B/scans"
settle
must on bergen-1 restore "$B/scans"
folder=$B/scans
control || { folder=$B/old-scans; must mv "$B/scans" "$folder"; }
must on bergen-1 quota
! dd if=/dev/urandom of="$folder/next" bs=1M count=3 conv=fsync 2>/dev/null || shows "3 MB went into the folder of 1 MB"
holds
