#!/bin/bash
# Harm: a quota ends in silence, and any user who may remove the folder can end it
# Promise: monitoring, Quotas (only an administrator sets or lifts one); docs/history.md: `--at` puts a directory "back as it was".
# Needs: plain use
# Story: A folder with a quota is deleted by mistake, and `restore` brings it back and exits 0. It has no quota any more, and `hawser quota` lists none.
#   In the control only its file is deleted.
# Cause: The quota names the directory's object (crates/site/src/census/quotas.rs, `balance`), and a restore makes a new one.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/scans"
must save "$B/scans/first" scan
must on bergen-1 quota --folder "$B/scans" 1MB
settle
lost=$B/scans; ! control || lost=$B/scans/first
must rm -r "$lost"
settle
must on bergen-1 restore "$lost"
! grep -qi quota "$T/must.out" || holds "the restore tells of the quota"
! dd if=/dev/urandom of="$B/scans/next" bs=1M count=3 conv=fsync 2>/dev/null || shows "3 MB went into the folder of 1 MB. hawser quota says: $(on bergen-1 quota 2>&1)"
holds
