#!/bin/bash
# Harm: hang
# Needs: no fault
# Story: A user takes a write lease (F_SETLEASE) on a file of their own, and reads it. No program on that node can read any file for 45 s. Breaks P12.
# Cause: the kernel opens each file that is read for the gate. That open waits until the lease is given up, and the gate has only one thread for it.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
M=$(mnt bergen-1)
must save "$M/drawing" "draught 4.2 m"
must save "$M/own" "notes"
must chown 1001 "$M/own"
beside as 1001 /usr/bin/python3 -c 'import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = os.open(sys.argv[1], os.O_RDWR)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print("leased", flush=True)
os.read(file, 100)' "$M/own" >"$T/said" 2>&1
within 30 grep -q leased "$T/said" || untried "$(cat "$T/said")"
sleep 1
timeout -s KILL 20 cat "$M/drawing" >/dev/null || shows "another user's read of another file waited for 20 s"
holds
