#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program's documents are directories. It has loaded four, and a vessel's versions of a part of each arrive. It saves each by putting a new
#   directory in the old one's place and deleting that, in one order or another. The parts that it never saw are in no file. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
ways="last first between swapped"
for way in $ways; do
    must mkdir -p "$B/$way/data"
    for part in part unchanged; do must save "$B/$way/data/$part" "as built"; done
done
settle
program cad
must does cad "from shutil import rmtree; os.chdir('$B')
for way in '$ways'.split():
    os.makedirs(way + '.new/data')
    for part in 'part', 'unchanged':
        open(f'{way}/data/{part}').read()
        with open(f'{way}.new/data/{part}', 'w') as file: file.write('edited ashore')"
for way in $ways; do must save "$S/$way/data/part" "$way at sea"; done
settle
must does cad "os.rename('last', 'old'); os.rename('last.new', 'last'); rmtree('old')
rmtree('first'); os.rename('first.new', 'first')
os.rename('between', 'old'); rmtree('old'); os.rename('between.new', 'between')
assert ctypes.CDLL(None).renameat2(-100, b'swapped.new', -100, b'swapped', 2) == 0; rmtree('swapped.new')
os.chdir('/')"
settle
for way in $ways; do
    must grep -q ashore "$S/$way/data/part"
    grep -qs "$way at sea" "$S/$way/data/part (conflict"* || lost+=" $way"
done
[ -z "${lost:-}" ] || shows "the vessel's parts are in no file:$lost"
[ "$(find "$S" -type f | wc -l)" = 12 ] || shows "there are needless copies: $(cd "$S" && find . -type f | xargs)"
holds
