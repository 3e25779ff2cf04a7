#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Bergen saves a file in place again and again. It is never renamed or removed. A Windows user at skarv who opens it is now and then told that it does
#   not exist (NT_STATUS_OBJECT_NAME_NOT_FOUND). One at bergen never is. Breaks P10 ("no missing name") and P39.
# Cause: Samba looks the name up and then calls `fstat`, and answers "not found" if the link count is 0. Another site's version is a new inode
#   even if it was saved in place, and can land between the two.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen skarv)
site=skarv address=10.42.2.1
control && site=bergen address=10.42.1.1
must lab share $site
must save "$(mnt bergen-1)/positions" 0
must lab settle
beside python3 -c 'import os, sys, time
for count in range(10 ** 6):
    file = os.open(sys.argv[1], os.O_WRONLY); os.write(file, b"%d\n" % count); os.fsync(file); os.close(file); time.sleep(0.02)' "$(mnt bergen-1)/positions"
end=$((SECONDS + 40))
while [ $SECONDS -lt $end ]; do
    yes "get positions /dev/null" | head -n 500 | lab exec $site smbclient "//$address/tree" -U alice%alice >"$T/said" 2>&1
    grep -q 'getting file' "$T/said" || untried "$(tail -n 1 "$T/said")"
    said=$(grep -m 1 NT_STATUS "$T/said") && shows "$said"
done
holds
