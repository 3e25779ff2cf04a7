#!/bin/bash
# Harm: half a file replaces a whole one, at every site
# Promise: P6, P52, P10
# Needs: a full disk
# Story: A script builds the next version of a report: one command writes its header to report.new, and the rest is appended. With that still open,
#   the disk fills, and the script runs `mv --backup report.new report`. The `mv` succeeds, and the header alone is the report's next version.
#   Before 116cc000 the `mv` failed with ENOSPC. In the control there is room.
# Cause: crates/fs/src/names/staged.rs, `is_rotation`, takes any file that lacks only appends for a log, unless the very process that made it
#   renames it. In a script that is `mv`, which never is its maker.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\ndisk_mib = 128\n')
B=$(mnt bergen-1) S=$(mnt skarv-1) DISK=$HAWSER_LAB/nodes/skarv-1/disk
must save "$S/report" "whole report"
settle
program job
echo header >"$S/report.new"
must does job "file = os.open('$S/report.new', os.O_WRONLY | os.O_APPEND); os.write(file, os.urandom(3500000))"
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
control || must within 20 fill
mv --backup "$S/report.new" "$S/report" || holds "the rename is refused"
does job "os.close(file)"
rm -f "$DISK/filler"
settle
size=$(wc -c <"$B/report")
[ "$size" = 3500007 ] || shows "mv succeeded, and the office's report has $size of 3500007 bytes: $(on bergen-1 status "$B/report" | xargs -d '\n')"
holds
