#!/bin/bash
# Harm: wrong answer
# Promise: P10
# Needs: ordinary use
# Story: Two programs each close a duplicate half-way through a rewrite. One then thinks for a while, and the other empties its file to start again.
#   The office must keep the last finished versions. A log that is begun afterwards shows that more than 20 s have passed.
# Cause: a close by the process that had opened the file passed for its last.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in thinks again; do must save "$S/$name" whole; done
settle
program cad
must does cad "import time
files = [os.open('$S/' + name, os.O_WRONLY | os.O_TRUNC) for name in ('thinks', 'again')]
for file in files: os.write(file, b'half'); os.close(os.dup(file))
os.ftruncate(files[1], 0); time.sleep(5)
os.write(os.open('$S/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), b'later')"
must within 90 grep -q later "$B/log"
[ "$(cat "$B/thinks" "$B/again" | xargs)" = "whole whole" ] || shows "the office has $(cd "$B" && grep . -- * | xargs)"
must does cad "for file in files: os.pwrite(file, b'next', 0); os.close(file)"
has_next() { [ "$(cat "$B/thinks" "$B/again")" = nextnext ]; }
within 60 has_next || shows "the finished files do not arrive"
holds
