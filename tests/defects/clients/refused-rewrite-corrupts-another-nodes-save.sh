#!/bin/bash
# Harm: wrong bytes in a confirmed save
# Promise: P10 (no mixture), P1, P55
# Needs: a quota or a full disk, and two nodes of a site
# Story: A job is rewriting a model, and the quota refuses it. Meanwhile a program on another node overwrites all of the model in place. Both have had
#   their first writes made durable, here by `sync`, otherwise after 20 s. The job's close fails. The other program writes its second half, and its
#   fsync and close succeed. The model is then the old version's first half and the new one's second. The saved version is whole in no file.
#   Before 767a67ac it had the name. In the control the job is not refused.
# Cause: crates/tree/src/local/hold.rs, `take_if(|_| is_broken_off)`: a Break takes the hold of every node. `set_aside_rewrite` is told that nobody has
#   the file open, so the old bytes keep the inode number, and the other node's handle adds its writes to them.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must mkdir "$A/scans"
must on bergen-1 quota --folder "$A/scans" 1MB
must save "$A/scans/model" "old1 old2"
settle
program job; program editor
must does job "file = os.open('$A/scans/model', os.O_WRONLY | os.O_TRUNC); os.write(file, b'job')"
must sync "$A/scans/model"
control || ! does job "for _ in range(3): os.write(file, b'x' * 3000000)" >/dev/null || untried "the job was not refused"
must does editor "file = os.open('$B/scans/model', os.O_WRONLY); os.write(file, b'NEW1 ')"
must sync "$B/scans/model"
does job "os.close(file)" >/dev/null
within 2 grep -q old "$A/scans/model"
does editor "os.write(file, b'NEW2\n'); os.fsync(file); os.close(file)" || holds "the program was told of a failure"
grep -qr "NEW1 NEW2" "$A/scans" || shows "$(cd "$A/scans" && grep . -- * | xargs -d '\n')"
holds
