#!/bin/bash
# Harm: the old version is saved with zeros at its end
# Needs: a client that loses its connection
# Story: A client has lost its connection in the saves of three drawings. It opens each anew and sets the final length. It flushes the first through
#   another handle, and loses its connection again while a colleague has the second open. Both must stay old. The third it writes whole, under a lock.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
for name in hull deck mast; do must save "$M/$name" "old drawing"; done
must lab share skarv
windows_client
must client_does "gone, names = Client('10.42.1.1'), ('hull', 'deck', 'mast')
for name in names: gone.write(gone.open(name, WRITE, disposition=5), b'NEW-')
gone.link.close()"
for name in hull deck mast; do must within 30 sh -c "grep NEW- '$M/$name'?*"; done
must client_does "cad, colleague = Client('10.42.1.1'), Client('10.42.1.1'); idle = colleague.open('deck', READ | WRITE)
files = {name: cad.open(name, READ | WRITE) for name in names}
for file in files.values(): cad.set(file, 20, struct.pack('<Q', 14))
fails(IO_ERROR, lambda: cad.call(7, struct.pack('<H6x16s', 24, cad.open('hull', WRITE))))"
client_does "for flags in 0x12, 4: cad.call(10, struct.pack('<HHI16sQQI4x', 48, 1, 0, files['mast'], 0, 9, flags))
cad.write(files['mast'], b'NEW-DRAWING-14'); cad.close(files['mast'])" || shows "a whole save is refused"
must client_does "cad.link.close()"
within 30 grep -qx NEW-DRAWING-14 "$M/mast" || shows "a whole save has not got the name"
is_old() { [ "$(tr '\0' 0 <"$M/$1")" = "old drawing" ]; }
for name in hull deck; do within 30 is_old $name || shows "$name has $(tr '\0' 0 <"$M/$name")"; done
holds
