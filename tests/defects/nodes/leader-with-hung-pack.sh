#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: On an office's leader the syncs of file bytes hang, as they may on a bad part of a disk, while those of its log go through. It keeps the lead,
#   and can take in no large file from another site.
# Cause: As in leader-with-hung-disk.sh. Here the site log itself notices nothing.
# Remedy: Count the flushes of content too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/disks.bash"

sites bergen:3 skarv
must lab settle
leader=$(lab leader bergen) || untried "no leader"
[ "$leader" = bergen-2 ] && other=bergen-3 || other=bergen-2

control || hang_syncs "$leader" .pack
must dd if=/dev/urandom of="$(mnt skarv-1)/survey" bs=1M count=80 conv=fsync
within 90 test -s "$(mnt $other)/survey" ||
    shows "after 90 s the vessel's file has not arrived; roles: $(on $other node list | awk '{printf "%s ", $3}')"
must cmp "$(mnt skarv-1)/survey" "$(mnt $other)/survey"
holds
