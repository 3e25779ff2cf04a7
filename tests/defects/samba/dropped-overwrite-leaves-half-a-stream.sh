#!/bin/bash
# Harm: half a stream replaces a whole one, at all sites
# Promise: P10, P39
# Needs: a client that loses its connection, or whose node dies
# Story: A client overwrites the notes of four drawings: one by its open, one by setting their length, one with a flush, and one with a close. It also
#   overwrites a fifth drawing, and closes that. Then it goes. Only what it has flushed or closed may replace old notes, and the halves must be kept.
#   It comes back with the rest, which must not go into the old notes. It saves them again, and begins on others when its node dies.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv bergen
S=$(mnt skarv-1) B=$(mnt bergen-1)
must lab share skarv
windows_client
# streams_of PATH: as in "notes=old, notes (unfinished)=new".
# shellcheck disable=SC2016 # The stream's type is spelled so.
streams_of() {
    python3 -c 'import os, sys
names = sorted(it.split(":")[0] for it in os.listxattr(sys.argv[1]) if it.startswith("user.DosStream."))
print(", ".join(it[15:] + "=" + os.getxattr(sys.argv[1], it + ":$DATA")[:-1].decode() for it in names))' "$1"
}
has() { [ "$(streams_of "$1")" = "$2" ]; }
expect() { has "$1" "$2" || shows "$3: ${1#"$HAWSER_LAB"/mnt/} has $(streams_of "$1")"; }
must client_does "cad = Client('10.42.1.1')
def begin(name, text): file = cad.open(name, READ | WRITE, disposition=5); cad.write(file, text); return file
for name in 'hull', 'deck', 'mast', 'keel', 'bow':
    cad.close(begin(name, b'drawing')); cad.close(begin(name + ':notes', b'old notes'))"

must client_does "hull = begin('hull:notes', b'NEW-')
deck = cad.open('deck:NOTES', WRITE); cad.set(deck, 20, bytes(8)); cad.write(deck, b'NEW-')
cad.call(7, struct.pack('<H6x16s', 24, begin('mast:notes', b'flushed')))
cad.close(begin('keel:notes', b'closed')); cad.close(begin('bow', b'new drawing'))"
client_does "assert cad.read(hull, 99) == b'NEW-'" || shows "the client does not read what it has written"
settle
[[ $(streams_of "$B/hull") == "notes=old notes"* ]] || shows "the office has half the notes: $(streams_of "$B/hull")"
must client_does "cad.link.close()"
for name in hull deck; do within 30 has "$S/$name" "notes=old notes, notes (unfinished)=NEW-"; done
settle
for top in "$S" "$B"; do
    for name in hull deck; do expect "$top/$name" "notes=old notes, notes (unfinished)=NEW-" "after the drop"; done
    expect "$top/mast" notes=flushed "after a flush"
    expect "$top/keel" notes=closed "after a close"
    expect "$top/bow" "" "after the drawing was overwritten"
done

rest() { client_does "cad = Client('10.42.1.1'); file = cad.open('$1:notes', WRITE)
assert fails(IO_ERROR, lambda: write_at(cad, file, 4, b'REST')); cad.close(file)" || shows "the rest of $1's notes is not refused: $(streams_of "$S/$1")"; }
rest hull
client_does "cad.close(begin('hull:notes', b'NEW-REST'))
file = cad.open('hull:notes', WRITE); write_at(cad, file, 0, b'n'); cad.close(file)" || shows "the notes cannot be saved again"
expect "$S/hull" notes=nEW-REST "after the next save"

must client_does "keel = begin('keel:notes', b'NEW-')"
must lab kill skarv-1
client_does "try: cad.close(keel)
except (AssertionError, OSError): pass
else: raise Exception('it has succeeded')" || shows "the close of a stream that is lost does not fail"
must lab start skarv-1
must within 60 ls "$S/keel"
[[ $(streams_of "$S/keel") == notes=closed* ]] || shows "after the node's death keel has $(streams_of "$S/keel")"
must within 60 client_does "Client('10.42.1.1').open('keel', READ)"
rest keel
holds
