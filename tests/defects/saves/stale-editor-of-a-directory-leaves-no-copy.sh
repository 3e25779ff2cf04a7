#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program's documents are directories. It has loaded four, and a vessel's versions of a part of each arrive. It saves each by putting a new
#   directory in the old one's place and deleting that, in one order or another. The parts that it never saw are in no file. Each must have a lasting record. Breaks P4.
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
for way in $ways; do must grep -q ashore "$S/$way/data/part"; done
[ "$(find "$S" -type f | wc -l)" = 8 ] || shows "there are needless copies: $(cd "$S" && find . -type f | xargs)"
must on bergen-1 retention 0s --yes
settle
forget bergen skarv
for site in bergen skarv; do
    [ "$(on $site-1 unread --all | grep -c "/part  (saved by root at skarv); kept until")" = 4 ] || shows "$site lists: $(on $site-1 unread --all)"
done
must on skarv-1 resolve "$S" --unread --keep both
for way in $ways; do [ "$(grep -rl "$way at sea" "$S" | wc -l)" = 1 ] || lost+=" $way"; done
[ -z "${lost:-}" ] || shows "the vessel's parts have not come back, once each:$lost"
holds
