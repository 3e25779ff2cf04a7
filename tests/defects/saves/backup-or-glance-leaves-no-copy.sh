#!/bin/bash
# Harm: lost data
# Promise: P4
# Needs: plain use
# Story: An editor has loaded some drawings, and a vessel's versions arrive. Before it saves over each, it makes a backup in some way, or reads a little of it.
#   That passes for a reload, and the vessel's version is gone. Each must stay as a copy, or where a reload makes the same calls, as a record.
#   A true reload, in pieces or by a mapping, needs neither. The node has given up root, as the service does.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
as_service bergen-1
B=$(mnt bergen-1) S=$(mnt skarv-1)
copied=(sent streamed twice inside one-handle renamed set-aside header tail advice header-in-place)
recorded=(from-memory compressed most patched)
reloaded=(whole backwards mapped locked then-backup)
everything="'${copied[*]} ${recorded[*]} ${reloaded[*]} working-copy'.split()"
program crew
program editor
must does crew "def fill(text):
    for name in $everything:
        with open('$S/' + name, 'w') as file: file.write(f'{name} {text}\n' * 20000)
fill('as built')"
settle
must does editor "for name in $everything: open('$B/' + name).read()"
must does crew "fill('at sea')"
settle
must does editor "import gzip, shutil; os.chdir('$B')
def write(name):
    with open(name, 'w') as file: file.write('ashore')
def back_up(name): shutil.copyfile(name, '$T/' + name)"
control || must does editor "back_up('sent'); back_up('twice'); back_up('twice'); back_up('renamed'); back_up('set-aside')
with open('$T/streamed', 'w') as backup, open('streamed') as file: shutil.copyfileobj(file, backup)
text = open('inside').read()
with open('inside~', 'w') as backup: backup.write(text)
os.unlink('inside~')
open('header').read(1)
with open('tail', 'rb') as file: file.seek(-100, 2); file.read()
with open('advice') as file: os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)"
must does editor "for name in 'sent streamed twice inside header tail advice'.split(): write(name)
write('new'); os.rename('new', 'renamed')
write('new'); os.rename('set-aside', 'old.bak'); os.rename('new', 'set-aside'); os.unlink('old.bak')"
if control; then
    must does editor "write('one-handle'); write('header-in-place')
for name in '${recorded[*]}'.split(): write(name)"
else
    must does editor "with open('one-handle', 'r+') as file, open('$T/one-handle', 'w') as backup:
    backup.write(file.read()); backup.flush(); file.seek(0); file.write('ashore'); file.truncate()
with open('header-in-place', 'r+') as file: file.read(1); file.seek(0); file.write('ashore'); file.truncate()
text = open('from-memory').read()
with open('$T/from-memory', 'w') as backup: backup.write(text)
write('from-memory')
with open('compressed', 'rb') as file, gzip.open('$T/compressed', 'wb') as backup: backup.write(file.read())
write('compressed')
open('most', 'rb', 0).read(200000); write('most')
with open('patched', 'r+b', 0) as file: file.read(1); file.write(b'ashore')"
fi
must does editor "open('whole').read(); write('whole')
with open('backwards') as file:
    for offset in range(400000, -1, -50000): os.pread(file.fileno(), 50000, offset)
write('backwards')
with open('mapped') as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages: pages.read()
write('mapped')
with open('$T/lock', 'w'): open('locked').read(); write('locked')
open('then-backup').read(); back_up('then-backup'); write('then-backup')
back_up('working-copy')
with open('$T/working-copy', 'r+'): shutil.copyfile('working-copy', '$T/backup'); write('working-copy')
os.chdir('/')"
settle
has_copy() { grep -qs "^$1 at sea" "$B/$1 (conflict"*; }
records=$(on bergen-1 unread) || untried "unread failed"
has_trace() { has_copy "$1" || [[ $records == *" $1 "* ]]; }
wrong=
for name in "${copied[@]}"; do has_copy "$name" || wrong+=" $name has no copy;"; done
for name in "${recorded[@]}"; do has_trace "$name" || wrong+=" $name has no record;"; done
for name in "${reloaded[@]}"; do ! has_trace "$name" || wrong+=" $name is taken for unread;"; done
! has_copy working-copy || wrong+=" working-copy has a needless copy;"
[ -z "$wrong" ] || shows "$wrong"
holds
