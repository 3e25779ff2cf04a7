#!/bin/bash
# Harm: a daemon's writes fail for good though there is room, and a log that was emptied gets an earlier run's lines back
# Promise: P6, P9
# Needs: a full disk
# Story: A daemon runs as `daemon >log`, over an earlier run's log, and has written lines. The disk fills, and its next line is refused. An administrator empties the log.
#   That frees too little, so another line is refused, and the log is emptied again, with no error. Then there is room, and the daemon must be able to write.
#   In the control the log is emptied only once.
# Cause: `write` in crates/file_state/src/lib.rs takes the emptying of an empty file for another try at the refused save, and makes it owe a write.
#   Its release then breaks the overwrite off, and with it the daemon's handle.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 512\n')
S=$(mnt skarv-1) filler=$HAWSER_LAB/nodes/skarv-1/disk/filler
must save "$S/log" "the earlier run"
program daemon
must does daemon "log = os.open('$S/log', os.O_WRONLY | os.O_TRUNC); os.write(log, b'first\n')"
is_full() {
    local size
    for size in 64M 1M 4K; do while fallocate -o "$(stat -c %s "$filler" 2>/dev/null || echo 0)" -l "$size" "$filler" 2>/dev/null; do :; done; done
    ! does daemon "os.write(log, os.urandom(2 << 20))"
}
must within 120 is_full
must truncate -s 0 "$S/log"
must within 120 is_full
control || : >"$S/log"
sleep 2
must rm "$filler"
must within 120 save "$S/other" "there is room"
within 10 does daemon "os.write(log, b'later\n')" || shows "there is room, but the daemon's writes still fail, and the log has \"$(cat "$S/log")\""
holds
