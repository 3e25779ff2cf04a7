#!/bin/bash
# Harm: broken promise
# Promise: "A write, or a move into the folder, that would exceed one fails" (monitoring, Quotas). None of the listed exceptions applies.
# Needs: plain use, one node
# Story: What is left of open-file-moves-past-quota. Two folders may have 1 MB each. A program writes a header, renames its file into the first, and writes 9 MB.
#   It writes 9 MB to a file in a new directory, renames that into the second, and closes the file. Nothing is refused. In the control it pauses, and syncs.
# Cause: crates/site/src/census/quotas.rs: `grow` charges the accounts that the file had at its first write until the next count, and `admit_move` takes a
#   directory's size from the census alone, without the growth that has been admitted beneath it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/first" "$B/second" "$B/job"
for folder in first second; do must on bergen-1 quota --folder "$B/$folder" 1MB; done
pause=0; ! control || pause=3
program saver
does saver "import time; f = os.open('$B/new', os.O_WRONLY | os.O_CREAT); os.write(f, b'header'); os.rename('$B/new', '$B/first/scan')
time.sleep($pause); os.write(f, b'x' * 9000000)" >/dev/null
must does saver "os.close(f); f = os.open('$B/job/scan', os.O_WRONLY | os.O_CREAT); os.write(f, b'x' * 9000000)"
! control || must does saver "os.fsync(f)"
does saver "os.rename('$B/job', '$B/second/job')" >/dev/null
must does saver "os.close(f)"
over=$(find "$B/first" "$B/second" -type f -size +1000000c -printf '%P has %s bytes. ')
[ -z "$over" ] || shows "in folders of 1 MB, $over"
holds
