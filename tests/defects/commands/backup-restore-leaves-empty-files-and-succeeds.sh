#!/bin/bash
# Harm: wrong answer, and lost data once the backup is thrown away
# Promise: docs/backups.md: "No file comes out wrong or in part", and "Whatever cannot be made or set is listed, and the command exits with 1".
# Needs: a full disk, on two nodes of three
# Story: A folder is restored from a backup straight into the mount. The site's other two nodes run out of room meanwhile, so saves are refused at their close.
#   `backup restore` says that it has restored everything and exits 0, and most of the files are empty. In the control there is room.
# Cause: crates/backup/src/extract.rs, `write`, names the file and drops it, with no fsync and no look at the result of `close`.
#   It counts on one `syncfs` at the end, which reports nothing on the mount.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
must mkdir "$M/hulls"
for n in $(seq 40); do must dd if=/dev/urandom of="$M/hulls/$n" bs=900K count=1 iflag=fullblock; done
must "$HAWSER" backup create "$T/backups" --data "$D"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
B=$(mnt bergen-1)
for disk in "$HAWSER_LAB"/nodes/bergen-{2,3}/disk; do
    control || must fallocate -l "$(($(df -BM --output=avail "$disk" | tail -n 1 | tr -dc 0-9) - 25))M" "$disk/other"
done
timeout 100 "$HAWSER" backup restore "$T/backups" --to "$B/back"; status=$?
short=$(find "$B/back" -type f ! -name '*.hawser-partial' ! -size 921600c | wc -l)
[ "$short" = 0 ] || shows "restore exited with $status, and $short of its 40 files are empty or short"
control || [ $status = 1 ] || untried "the disks did not fill (exit $status)"
holds
