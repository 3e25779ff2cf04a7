#!/bin/bash
# Harm: a confirmed save loses its name to the older version, and survives only as a conflict copy
# Promise: P8, P20, P39
# Needs: no fault
# Story: A user rewrites a file and closes it while a read is under way, and an echo follows. All succeed, but the old version has the name. The control has no echo.
# Cause: Samba puts the close off until the read ends, and by then the echo has made it root. crates/fs/src/samba/departures.rs takes any close by root for a departure.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
must save "$M/hull" old
must chmod 666 "$M/hull"
settle
windows_client
must client_does "exec(sys.argv[2].replace('ROOT', 'ALICE').replace('root', 'alice').replace('329153f560eb329c0e1deea55e88a1e9', '4039730e1bf6e10dd01eaac983db4d7c'))
one = Client('10.42.1.1')
for _ in range(10):
    file = one.open('hull', WRITE, disposition=5); one.write(file, b'old'); one.close(file)
    file = one.open('hull', READ | WRITE, disposition=5); one.write(file, b'NEW')
    calls = [(8, struct.pack('<HBBIQ16s17x', 49, 80, 0, 3, 0, file)), (6, struct.pack('<H6x16s', 24, file))]
    if not os.environ.get('CONTROL'): calls.append((13, struct.pack('<HH', 4, 0)))
    sent = b''
    for command, body in calls:
        sent += struct.pack('>I', 64 + len(body)) + struct.pack('<4sHHIHHIIQIIQ16x', b'\xfeSMB', 64, 1, 0, command, 8, 0, 0, one.count, 0, one.tree, one.login) + body
        one.count += 1
    one.link.sendall(sent)
    while calls:
        status = int.from_bytes(one.link.recv(int.from_bytes(one.link.recv(4, socket.MSG_WAITALL), 'big'), socket.MSG_WAITALL)[8:12], 'little')
        assert status in (0, 0x103)
        if status == 0: calls.pop()
    __import__('time').sleep(0.3)
    if os.popen('cat $M/hull').read() != 'NEW': break"
sleep 3
grep -q NEW "$M/hull" || shows "the file has '$(cat "$M/hull")', in $(ls -m "$M")"
holds
