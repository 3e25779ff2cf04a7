# shellcheck shell=bash
# What the stories of clocks and boots share.

# seems_booted NODE: stands in for a boot of a stopped node's machine, by changing the boot's id in its file.
seems_booted() { LC_ALL=C sed -i "s/$(cat /proc/sys/kernel/random/boot_id)/$(cat /proc/sys/kernel/random/uuid)/" "$(data "$1")/clock"; }

# has_witness NODE: whether it has stored another machine's uptime. Its file has 46 bytes without.
has_witness() { [ "$(stat -c %s "$(data "$1")/clock")" -gt 50 ]; }
