#!/bin/bash
# Harm: half a file replaces a whole one, with no copy
# Promise: P52, P39
# Needs: a client that goes in the middle of a save
# Story: Windows programs have each written half of a drawing over the old one. One loses its connection, one does so with a lock, one logs off, one
#   leaves the share, and one's smbd is killed. Each old drawing must keep its name, beside a copy with the half. A new file must count as unfinished.
#   A close that is sent before the last write is answered is still a save, and a record stays if another writer has read it, but not if that has only opened the file.
#   In the control all close their files first.
# Cause: Samba closes the files of a client that has gone, which passed for the client's own close.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
as_service skarv-1
M=$(mnt skarv-1)
must chmod 777 "$M"
must lab share skarv
echo "force user = alice" >>"$HAWSER_LAB/nodes/skarv-1/samba/smb.conf"
windows_client
for name in cut locked logoff share killed hasty shared seen; do must save "$M/$name" "old drawing"; must chmod 666 "$M/$name"; done

begin() { must client_does "cad = Client('10.42.1.1'); file = cad.open('$1', READ | WRITE, disposition=${2:-5}); cad.write(file, b'half')"; }
finish_in_control() { ! control || must client_does "cad.close(file)"; }
leave() { finish_in_control; must client_does "$1"; }
open_files() { smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L 2>/dev/null; }

begin killed
server=$(open_files | awk '/killed/ { print $1 }')
finish_in_control
must kill -9 "$server"
must client_does "other = Client('10.42.1.1'); records = other.open('shared', READ | WRITE)"
begin shared 1; leave "cad.call(2, struct.pack('<I', 4))"
must client_does "seen = other.open('seen', READ | WRITE)"
begin seen 1; must client_does "assert other.read(seen, 4) == b'half'"; leave "cad.call(2, struct.pack('<I', 4))"
begin cut; leave "cad.link.close()"
begin new; leave "cad.call(4, struct.pack('<I', 4))"
begin logoff; leave "cad.call(2, struct.pack('<I', 4))"
begin share; leave "cad.call(4, struct.pack('<I', 4))"
begin locked
must client_does "cad.call(10, struct.pack('<HHI16sQQII', 48, 1, 0, file, 0, 9, 0x12, 0))"
leave "cad.link.close()"
begin hasty
must client_does "body = struct.pack('<4sHHIHHIIQIIQ16x', b'\\xfeSMB', 64, 1, 0, 9, 8, 0, 0, cad.count, 0, cad.tree, cad.login) + struct.pack('<HHIQ16s16x', 49, 112, 5, 0, file) + b'whole'
cad.count += 1; cad.link.sendall(struct.pack('>I', len(body)) + body, socket.MSG_MORE); cad.close(file); cad.link.recv(4); cad.link.close()"

for name in cut locked logoff share killed shared; do
    if control; then must grep half "$M/$name"; continue; fi
    within 20 grep "old drawing" "$M/$name" || shows "$name has '$(cat "$M/$name")'"
    grep -qs half "$M/$name"?* || shows "the half of $name is in no copy: $(ls -m "$M")"
done
control || [[ ! -e $M/new && $(cat "$M/new (unfinished from skarv "*) == half ]] || shows "half a new file passes for whole"
[ "$(cat "$M"/hasty*)" = whole ] || shows "a save that was closed has become '$(cat "$M"/hasty*)'"
[ "$(cat "$M"/seen*)" = halfdrawing ] || shows "a shared file has become '$(cat "$M"/seen*)'"
holds
