#!/bin/bash
# Harm: hang
# Promise: P35 and P58 (a signal ends a wait)
# Needs: a site without its majority
# Story: A logger handles a signal, as every Python program does SIGINT. It appends while two nodes of three are down, and the signal does not end the call.
# Cause: An append that ended with EINTR could be made twice (interrupted-append-is-made-twice), so only a signal that kills now ends one.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
flags=os.O_APPEND; control && flags=0
must save "$(mnt bergen-1)/log" first
program logger
must does logger "import signal; signal.signal(signal.SIGALRM, lambda *_: os.mkdir('$T/handled')); log = os.open('$(mnt bergen-1)/log', os.O_WRONLY | os.O_SYNC | $flags)"
must lab kill bergen-2; must lab kill bergen-3
echo "signal.alarm(2); os.write(log, b'second')" >"$T/logger.in"
within 15 test -e "$T/handled" || shows "13 s after the signal the call still waits"
holds
