#!/bin/bash
# Harm: hang
# Needs: a hostile user
# Story: As in one-lease-stops-all-reads, but the user reads the leased file from 1,100 threads. No program on that node can read any file for 45 s. Breaks P12.
# Cause: crates/fs/src/gate/reads.rs: each of those reads holds one of the gate's 1,024 threads.
. "$(dirname "$0")/../lib.sh"

sites bergen
M=$(mnt bergen-1)
must save "$M/drawing" "draught 4.2 m"
must save "$M/own" "notes"
must chown 1001 "$M/own"
threads=$(control && echo 100 || echo 1100)
beside setpriv --reuid 1001 --regid 1001 --clear-groups /usr/bin/python3 -c 'import fcntl, os, signal, sys, threading, time, _thread
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = os.open(sys.argv[1], os.O_RDWR)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
threading.stack_size(1 << 17)
go = threading.Event()
def read():
    go.wait()
    try: os.pread(file, 100, 0)
    except PermissionError: os.write(1, b"refused\n")
for _ in range(int(sys.argv[2])): _thread.start_new_thread(read, ())
go.set()
time.sleep(60)' "$M/own" $threads >"$T/said" 2>&1
holder=$!
have_reached_gate() { [ "$(cat "$T/said" /proc/$holder/task/*/wchan | grep -oE 'refused|fanotify' | wc -l)" -ge $threads ]; }
within 30 have_reached_gate || untried "the reads do not wait ($(uniq -c "$T/said"; cat /proc/$holder/task/*/wchan | grep -o fanotify | wc -l))"
{ timeout -s KILL 15 cat "$M/drawing"; } >/dev/null 2>&1; status=$?
kill -9 $holder
[ $status = 0 ] || shows "another user's read of another file waited for 15 s"
holds
