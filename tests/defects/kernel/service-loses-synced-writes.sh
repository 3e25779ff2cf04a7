#!/bin/bash
# Harm: lost data
# Needs: one crash
# Story: As syncfs-saves-nothing, for the packaged service on a site of three, with a new file and a mapping too. The service must need
#   no risk accepted but the kernel's, and its node must give its loop device back although it is killed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)
must lab stop bergen-1
: >"$(log bergen-1)"
as_service bergen-1
node=$!
! grep -E 'unguarded-copies|hidden-programs' "$(log bergen-1)" || shows "the unit's capabilities do not suffice"
if ! kernel_is_fit; then
    grep -q 'accepted risk.*lost-sync' "$(log bergen-1)" || shows "the node does not know that it hears of no sync"
    holds "this kernel sends none, and the node runs only because the lab accepts that"
fi
must save "$B/log" first
must save "$B/table" 0000
program logger
must does logger "os.write(os.open('$B/log', os.O_WRONLY | os.O_APPEND), b'second')"
must does logger "os.write(os.open('$B/new', os.O_WRONLY | os.O_CREAT), b'third')"
must does logger "pages = mmap.mmap(os.open('$B/table', os.O_RDWR), 0); pages[:4] = b'1234'"
must sync --file-system "$B"
device=/sys/dev/block/$(mountpoint --fs-devno "$B")
turn=$(cat "$device/diskseq")
kill -9 "$node"
must within 60 sh -c "! stat -f '$B'"
for saved in log:second new:third table:1234; do
    within 60 grep -q "${saved#*:}" "$(mnt bergen-2)/${saved%:*}" || shows "what was written to ${saved%:*} before the sync is gone"
done
must does logger "pages = None; os.closerange(3, 99)"
must umount --lazy "$B"
within 60 sh -c "! grep -qx '$turn' '$device/diskseq'" || shows "the loop device has not been given back"
holds
