#!/bin/bash
# Harm: wrong answer
# Needs: a race
# Story: Somebody is copying a new build over a program, on one node. On another, the program is started before that has been saved. On a local disk
#   the start fails with ETXTBSY. Here the old build starts, goes on in the new one's code, and crashes.
# Cause: crates/fs/src/locks/running.rs knows only its own node's writers.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must cp /bin/sleep "$(mnt bergen-1)/solver"
program installer
must does installer "file = open('$(mnt bergen-2)/solver', 'wb')"
beside "$(mnt bergen-1)/solver" 4
running=$!
sleep 2
must does installer "file.write(open('/bin/ls', 'rb').read()); file.close()"
wait $running
status=$?
[ $status = 0 ] || [ $status = 126 ] || shows "the running program ended with $status"
holds
