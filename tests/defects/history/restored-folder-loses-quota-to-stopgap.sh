#!/bin/bash
# Harm: a quota ends in silence, though no administrator has ended it.
# Promise: monitoring, Quotas
# Needs: plain use
# Story: A folder with a quota is deleted by mistake, and a scanner makes an empty one of that name. That is moved out of the way,
#   the folder is restored, and the stopgap is removed. Now there is no quota. In the control the stopgap is removed without a move.
# Cause: crates/tree/src/rulings.rs, `name_heirs`, makes any directory that is moved from the place the heir, for good.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/scans"
must save "$B/scans/first" scan
must on bergen-1 quota --folder "$B/scans" 1MB
settle
must rm -r "$B/scans"
settle
must mkdir "$B/scans"
settle
if control; then must rmdir "$B/scans"; else must mv "$B/scans" "$B/stopgap"; fi
must on bergen-1 restore "$B/scans"
must test -e "$B/scans/first"
must rm -rf "$B/stopgap"
settle
! dd if=/dev/urandom of="$B/scans/next" bs=1M count=3 conv=fsync 2>/dev/null || shows "3 MB went into the folder of 1 MB: $(on bergen-1 quota)"
holds
