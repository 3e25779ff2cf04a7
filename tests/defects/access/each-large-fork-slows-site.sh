#!/bin/bash
# Harm: hang
# Needs: a hostile user
# Story: Bob gives a file with 120 KB of extended attributes 40 conflict copies, and then saves it again and again. Alice's calls take several times
#   as long as while he does that to a plain file. Each copy adds to that, so hundreds hold the site up for seconds at a time.
# Cause: each call reads and writes the record with all its forks and their attributes, and the site carries out one call at a time.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
cat >"$T/story.py" <<'P'
import os, statistics, sys, threading, time
ashore, here = sys.argv[1:]
def arrive(text):
    with open(f'{ashore}/notes', 'w') as f: f.write(text); f.flush(); os.fsync(f.fileno())
    while not os.path.exists(f'{here}/notes') or open(f'{here}/notes').read() != text: time.sleep(0.005)
arrive('first')
for name in 'ab': os.setxattr(f'{ashore}/notes', 'user.' + name, os.urandom(60000))
arrive('second')
handles = []
for n in range(40):
    handles.append(os.open(f'{here}/notes', os.O_RDWR))
    arrive(f'version {n}')
for fd in handles: os.write(fd, b'old handle %d' % fd); os.fsync(fd); os.close(fd)
open(f'{here}/plain', 'w').close()

def alices_ms(bobs_file):
    times = []
    def bob():
        while len(times) < 15:
            with open(f'{here}/{bobs_file}', 'wb') as f: f.write(os.urandom(8)); f.flush(); os.fsync(f.fileno())
    thread = threading.Thread(target=bob); thread.start()
    for n in range(15):
        time.sleep(0.05)
        began = time.monotonic(); os.mkdir(f'{here}/{bobs_file}-{n}'); times.append(time.monotonic() - began)
    thread.join()
    return round(1000 * statistics.mean(times))
print(alices_ms('plain'), alices_ms('notes'))
P
must timeout 300 python3 "$T/story.py" "$(mnt bergen-1)" "$(mnt skarv-1)"
read -r plain forked <"$T/must.out"
[ "$forked" -le $((2 * plain + 10)) ] || shows "alice's calls take $forked ms, and $plain ms beside a plain file"
holds "alice's calls take $forked ms, and $plain ms beside a plain file"
