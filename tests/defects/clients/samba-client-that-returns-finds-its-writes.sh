#!/bin/bash
# Harm: a file mixes two versions, or half a file replaces a whole one
# Promise: P39, P52
# Needs: a client that loses its connection
# Story: A client loses its connection in the middle of several saves, and comes back. Where it goes on with one, the file has all its writes, and the old
#   version is a copy. Where that cannot be told, it is refused.
#   Where it reads first, begins again or has deleted the copy, the half stays out of the file. So it does if another machine writes.
#   Half a rewrite is also set aside if another client has changed a record meanwhile.
# Cause: the half was set aside when its client went, so the rest was written into the old version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
as_service skarv-1
M=$(mnt skarv-1)
must lab share skarv
names=(sized emptied overwritten read again appended settled stranger joined)
for name in "${names[@]}"; do must save "$M/$name" "old drawing"; done
windows_client
must client_does "def write(file, at, data): cad.call(9, struct.pack('<HHIQ16s16x', 49, 112, len(data), at, file) + data)
def patch(name, at, data, disposition=1): file = cad.open(name, READ | WRITE, disposition=disposition); write(file, at, data); cad.close(file)
cad, other = Client('10.42.1.1'), Client('10.42.1.1')
joined = cad.open('joined', WRITE); write(joined, 0, b'NE')
record = other.open('joined', WRITE); other.write(record, b'N'); other.close(record)
for name in 'read', 'again', 'appended', 'settled', 'stranger': write(cad.open(name, READ | WRITE, disposition=5), 0, b'NEW-')
file = cad.open('sized', WRITE, disposition=5); cad.set(file, 20, struct.pack('<Q', 5000000)); write(file, 0, b'NEW-'); write(file, 3000000, b'LONG-')
cad.open('emptied', WRITE, disposition=5)
write(cad.open('overwritten', WRITE), 0, b'NEW-')
write(joined, 2, b'W-')
cad.link.close()"
for name in "${names[@]}"; do within 60 grep "old drawing" "$M/$name" || shows "half a save has the name $name"; done

must client_does "cad = Client('10.42.1.1')
patch('sized', 3000005, b'VERSION'); patch('overwritten', 4, b'VERSION')
file = cad.open('read', READ); cad.read(file, 4); cad.close(file); patch('read', 4, b'D')
patch('again', 0, b'AGAIN', 5)"
# Nothing tells this from the rest of an upload that goes on from the size that the server gives.
client_does "file = cad.open('appended', READ | WRITE); assert fails(IO_ERROR, lambda: write(file, 12, b'more')); assert cad.read(file, 99) == b'old drawing\n'" ||
    shows "a write at the old version's end was not refused, or has changed the file"
must client_does "write(file, 12, b'more'); cad.close(file)"
# Nothing tells this from a change to the old version's first bytes.
client_does "file = cad.open('emptied', READ | WRITE); assert fails(IO_ERROR, lambda: write(file, 0, b'NEW')); cad.close(file)" ||
    shows "a write that may be the rest of a broken save was not refused"
must rm "$M"/settled?*
must client_does "patch('settled', 4, b'D')
connect = socket.create_connection; socket.create_connection = lambda to: connect(to, source_address=('127.0.0.2', 0))
cad = Client('10.42.1.1'); patch('stranger', 4, b'D')"

has() { [ "$(tr -d '\0\n' <"$M/$1")" = "$2" ] || shows "$1 has '$(tr -d '\0\n' <"$M/$1")'"; }
has sized NEW-LONG-VERSION
[ "$(stat -c %s "$M/sized")" = 5000000 ] || shows "the file has lost its length"
has emptied "old drawing"
has overwritten NEW-VERSION
for name in sized overwritten; do grep -qs "old drawing" "$M/$name"?* || shows "the old $name is in no copy"; done
has again AGAIN
has appended "old drawingmore"
for name in read settled stranger; do has $name "old Drawing"; done
! grep -ls "old drawing" "$M"/{emptied,again,appended,read,settled,stranger}?* | grep . || shows "those copies are needless"
holds
