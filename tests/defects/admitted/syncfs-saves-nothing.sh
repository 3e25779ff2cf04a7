#!/bin/bash
# Harm: lost data
# Promise: K13
# Needs: one crash, and a kernel that does not pass syncfs on to FUSE
# Story: A logger appends a line, `sync --file-system` succeeds, and the node is killed. The line is gone. In the control the log itself is synced.
# Cause: crates/fs/src/fuse/handshake.rs asks for FUSE_HAS_SYNCFS. A kernel that lacks it answers the call by itself, and waits for nothing.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
if ! kernel_is_fit; then
    grep -q 'accepted risk.*lost-sync' "$(log bergen-1)" || shows "the node does not know that it hears of no sync"
    holds "this kernel sends none, and the node runs only because the lab accepts that"
fi
must save "$B/log" first
program logger
must does logger "os.write(os.open('$B/log', os.O_WRONLY | os.O_APPEND), b'second')"
if control; then must sync "$B/log"; else must sync --file-system "$B"; fi
must lab kill bergen-1
must lab start bergen-1
must within 60 grep -q first "$B/log"
grep -q second "$B/log" || shows "the line that was written before the sync is gone"
holds
