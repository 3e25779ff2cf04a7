#!/bin/bash
# Harm: a hang, in place of the one error that tells a Windows program that its save has failed
# Promise: P39, P54, P57; docs/windows.md: unflushed writes "are lost, with an error to the program"
# Needs: any `fsync` that fails under Samba, as on a full disk. Here the node is paused for over 10 s while the client has a lock.
# Story: A Windows program locks a drawing and writes to it. The node is paused and resumed. The program's flush is never answered.
#   In the control the share lacks `streams_xattr`, and the client hears at once.
# Cause: Samba 4.17's `streams_xattr`, which `hawser samba-config` puts in every share, seems to drop the error of an asynchronous `fsync` without ending the request.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
must save "$(mnt skarv-3)/hull.dwg" old
must lab share skarv-3
if control; then
    settings=$HAWSER_LAB/nodes/skarv-3/samba/smb.conf
    must sed -i 's/streams_xattr //' "$settings"
    must smbcontrol -s "$settings" smbd reload-config
fi
windows_client
must client_does "cad = Client('10.42.1.3'); file = cad.open('hull.dwg', READ | WRITE)
cad.call(10, struct.pack('<HHI16sQQII', 48, 1, 0, file, 0, 9, 0x12, 0)); cad.write(file, b'new')"
must lab pause skarv-3
# This lock comes free once the site has given the node up.
must timeout 60 python3 -c "import fcntl; fcntl.lockf(open('$(mnt skarv-2)/hull.dwg'), fcntl.LOCK_SH)"
must lab resume skarv-3
must ls "$(mnt skarv-3)"
said=$(client_does "cad.link.settimeout(20); cad.call(7, struct.pack('<H6x16s', 24, file))")
[[ $said != *Timeout* ]] || shows "the flush has had no answer for 20 s"
[ "$said" ] || shows "the flush succeeded without its lock"
holds
