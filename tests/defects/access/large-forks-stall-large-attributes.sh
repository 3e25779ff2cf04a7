#!/bin/bash
# Harm: hang
# Needs: a hostile user
# Story: As in large-forks-stall-site, but Alice's own file has 70 KB of extended attributes. Her save waits for a minute.
# Cause: calls on long records took turns in one queue, so hers was behind all of Bob's.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -o 7001 "$B/alice"
must install -d -o 7002 "$B/bob"
must save "$S/alice/work" first
must python3 -c "import os
for name in 'ab': os.setxattr('$S/alice/work', 'user.' + name, os.urandom(35000))"
must lab settle
cat >"$T/bob.py" <<'P'
import os, sys, threading, time
ashore, here = sys.argv[1:]
def arrive(text):
    with open(f'{ashore}/notes', 'w') as f: f.write(text); f.flush(); os.fsync(f.fileno())
    while not os.path.exists(f'{here}/notes') or open(f'{here}/notes').read() != text: time.sleep(0.005)
arrive('first')
for name in 'ab': os.setxattr(f'{ashore}/notes', 'user.' + name, os.urandom(60000))
arrive('second')
handles = []
for n in range(64):
    handles.append(os.open(f'{here}/notes', os.O_RDWR))
    arrive(f'version {n}')
print('ready', flush=True)
def save(fd):
    try: os.write(fd, b'old handle %d' % fd); os.fsync(fd); os.fchmod(fd, 0o640); os.close(fd)
    except OSError: pass
for fd in handles: threading.Thread(target=save, args=(fd,)).start()
P
beside setpriv --reuid 7002 --regid 7002 --clear-groups /usr/bin/python3 "$T/bob.py" "$B/bob" "$S/bob" >"$T/bob.out" 2>&1; BOB=$!
within 120 grep -qx ready "$T/bob.out" || untried "bob's versions did not arrive ($(tail -n 1 "$T/bob.out"))"

slowest=0 end=$((SECONDS + 20))
while kill -0 $BOB 2>/dev/null && [ $SECONDS -lt $end ]; do
    began=$SECONDS
    save "$S/alice/work" "at $began" || [ $((SECONDS - began)) -gt 30 ] || untried "alice's save was refused"
    slowest=$((SECONDS - began > slowest ? SECONDS - began : slowest))
    [ $slowest -le 30 ] || { lab kill skarv >/dev/null; shows "a save of a few bytes took $slowest s"; }
done
holds "the slowest save took $slowest s; bob has $(ls "$S/bob" | wc -l) files"
