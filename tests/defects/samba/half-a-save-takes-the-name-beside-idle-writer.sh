#!/bin/bash
# Harm: half a file replaces a whole one, with no copy
# Promise: P39, P52
# Needs: a client that goes in the middle of a save, or whose file an administrator closes
# Story: A client is writing its way through a drawing, which a colleague has open for writing too, and loses its connection. Another's file is closed by an
#   administrator. Over SMB 1, one client is killed in the middle of a copy. Each old drawing must keep its name, and an ordinary copy over SMB 1 must be a save.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
for name in shared evicted killed whole; do must save "$M/$name" "old drawing"; done
must lab share skarv
config=$HAWSER_LAB/nodes/skarv-1/samba/smb.conf
printf '[global]\nserver min protocol = NT1\n' >>"$config"
windows_client
is_set_aside() {
    within 30 sh -c "grep -qs NEW- '$M/$1'?*" || shows "the half of $1 is in no copy: $(ls -m "$M")"
    [ "$(cat "$M/$1")" = "old drawing" ] || shows "half a save has the name $1"
}

must client_does "cad, colleague = Client('10.42.1.1'), Client('10.42.1.1'); colleague.open('shared', READ | WRITE)
file = cad.open('shared', READ | WRITE); write_at(cad, file, 0, b'NE'); write_at(cad, file, 2, b'W-'); cad.link.close()"
is_set_aside shared

must client_does "colleague.write(colleague.open('evicted', WRITE, disposition=5), b'NEW-')"
net() { lab exec skarv net -s "$config" -I 10.42.1.1 -U root%root -- "$@"; }
must net groupmap add sid=S-1-5-32-544 unixgroup=root type=builtin ntgroup=Administrators
must net rpc file close "$(net rpc file | awk '/evicted/ { print $1 }')"
is_set_aside evicted

smb1=("$HAWSER" lab exec skarv smbclient //10.42.1.1/tree -U root%root -m NT1 --option='client min protocol=NT1')
echo "new drawing" >"$T/new"
must "${smb1[@]}" -c "put $T/new whole"
[ "$(cat "$M"/whole*)" = "new drawing" ] || shows "a copy over SMB 1 has left $(ls -m "$M")"
mkfifo "$T/slow"
exec 5<>"$T/slow"
beside "${smb1[@]}" -c "iosize 16384; put $T/slow killed" 5>&-
client=$!
yes NEW- | head -c 20000000 >&5
must within 30 grep -q NEW- "$M/killed"
must kill -9 "$client"
is_set_aside killed
holds
