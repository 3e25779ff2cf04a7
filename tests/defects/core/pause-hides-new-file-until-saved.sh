#!/bin/bash
# Harm: wrong answer
# Promise: the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s, within 20 s of a file's creation
# Story: A job creates a file, and its node is paused and resumed. The job writes, and renames the file before it syncs or closes it. The rename fails
#   with ENOENT. Nothing is lost: the next save brings the file back. The control has no pause.
# Cause: The site drops a file that was only created when it gives its node up, and `take_up_rewrites` (crates/fs/src/open/comeback.rs) brings back only rewrites.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
program job
must does job "f = os.open('$A/report.part', os.O_WRONLY | os.O_CREAT)"
if ! control; then
    must lab pause bergen-3
    must within 60 test ! -e "$B/report.part"
    must lab resume bergen-3
fi
said=$(does job "os.write(f, b'today'); os.rename('$A/report.part', '$A/report')") || shows "$said"
holds
