#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded some drawings, and a vessel's versions arrive. Before it saves over each, it renames the file away and back, or reads past
#   its end, or reads only what it has appended itself; or another program patches the file. The vessel's version is then only in the history. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
WAYS="away end tail patch"
program cad
for way in $WAYS; do must does cad "open('$B/$way', 'w').write('as built'); open('$B/$way').read()"; done
settle
for way in $WAYS; do must save "$S/$way" "work at sea"; done
settle
if ! control; then
    must does cad "os.rename('$B/away', '$B/probe'); os.rename('$B/probe', '$B/away')
with open('$B/end', 'rb') as file: os.pread(file.fileno(), 9, 9999)
with open('$B/tail', 'a+b', 0) as file: file.write(b'xx'); file.seek(-2, 2); file.read(2)"
    must python3 -c "with open('$B/patch', 'r+') as file: file.seek(0, 2); file.write('x')"
fi
lost=
for way in $WAYS; do
    must does cad "with open('$B/$way', 'w') as file: file.write('edited ashore')"
    grep -qs "at sea" "$B/$way"* || lost+=" $way"
done
[ -z "$lost" ] || shows "the vessel's version is in no file, after:$lost"
holds
