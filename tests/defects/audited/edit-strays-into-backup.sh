#!/bin/bash
# Harm: lost data
# Needs: slow programs or scripts whose backups have unusual names
# Story: A vessel edits drawings, twice each, while the office saves them by way of a backup, slowly. Its edits follow the first rename. Some were then
#   left under the backup's name, and others were replaced or deleted there, ashore or aboard. Each must have a copy under the drawing's own name. Breaks P4.
#   A drawing that was only renumbered gets no copy, nor does one that was edited after its move, and `rm -r` still removes everything.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
by_program="stays attic" by_script="moved-over copied-over opened-first deleted deleted-slowly aboard"
for name in $by_program $by_script read later scrapped; do
    must mkdir -p "$B/$name/attic"
    must save "$B/$name/hull.dwg" "as built"
done
settle
must lab cut skarv
for text in "begun" "done at sea"; do
    for name in $by_program $by_script read scrapped; do must save "$S/$name/hull.dwg" "$text"; done
done
program editor
must does editor "os.chdir('$B')
for name, aside in ('stays', 'hull.previous'), ('attic', 'attic/hull.dwg'):
    open(name + '/hull.dwg').read()
    with open(name + '/new', 'w') as file: file.write('edited ashore')
    os.rename(name + '/hull.dwg', name + '/' + aside)"
for name in $by_script read later; do must mv "$B/$name/hull.dwg" "$B/$name/hull.previous"; done
must mv "$B/scrapped/hull.dwg" "$B/scrapped/attic/hull.dwg"
control || sleep 6
must does editor "for name in 'stays', 'attic': os.rename(name + '/new', name + '/hull.dwg')
os.unlink('attic/attic/hull.dwg'); os.chdir('/')"
for name in $by_script read later scrapped; do must save "$B/$name/hull.dwg" "edited ashore"; done
must lab heal
settle
must save "$S/later/hull.previous" "edited where it is"
settle

must mv "$B/moved-over/hull.dwg" "$B/moved-over/hull.previous"
must save "$B/moved-over/hull.dwg" "edited again"
must cp "$B/copied-over/hull.dwg" "$B/copied-over/hull.previous"
must rm "$B/deleted/hull.previous"
must does editor "with open('$B/opened-first/hull.previous'), open('$B/opened-first/new', 'w') as file: file.write('synced')
os.rename('$B/opened-first/new', '$B/opened-first/hull.previous')"
must mv "$B/deleted-slowly/hull.dwg" "$B/deleted-slowly/attic/hull.dwg"
settle
must rm "$B/deleted-slowly/hull.previous"
must save "$B/deleted-slowly/hull.dwg" "edited again"
must mv "$S/aboard/hull.dwg" "$S/aboard/hull.previous"
must save "$S/aboard/hull.dwg" "edited again"
must cp "$B/later/hull.dwg" "$B/later/hull.previous"
must does editor "open('$B/read/hull.previous').read()
with open('$B/read/hull.previous', 'w') as file: file.write('carried on')"
rm -r "$B/scrapped" || shows "rm -r failed"

has_copy() { grep -qs "done at sea" "$1"/hull*.dwg; }
for name in $by_program $by_script; do
    within 30 has_copy "$S/$name" || shows "$name: the vessel's version has no copy beside its drawing: $(ls -m "$S/$name")"
done
settle
control && holds
[ ! -e "$S/scrapped" ] || shows "a deleted directory is back"
for name in read later; do
    [ "$(ls -m "$S/$name")" = "attic, hull.dwg, hull.previous" ] || shows "$name: a needless copy: $(ls -m "$S/$name")"
done
for name in $by_program $by_script; do
    [ "$(grep -ls "done at sea" "$S/$name"/hull*.dwg | wc -l)" = 1 ] || shows "$name: several copies: $(ls -m "$S/$name")"
    must rm "$S/$name/"*conflict*.dwg
done
must rm "$S/stays/hull.previous"
settle
settle
! grep -rq "done at sea" "$B/stays" || shows "a copy that was deleted is back"
holds
