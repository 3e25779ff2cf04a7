#!/bin/bash
# Harm: security
# Needs: one fault
# Story: As in opening-a-folder-outruns-silent-node, but Kari also empties a file, stores into a mapping, opens up a single file, and moves one out of its
#   folder. Nobody else may read the old bytes, at either site. Files that she left alone are open at once, and the others once they are saved.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) P=$(mnt bergen-2)
must install -d -m 755 -o 7001 "$B/kari"
must as 7001 sh -c "cd '$B/kari'; umask 022; mkdir -m 700 project home busy; echo plain >project/closed; echo plain >project/untouched
    for file in project/written project/emptied project/mapped home/moved single; do echo SECRET >\$file; done; chmod 600 single"
must save "$P/kari/project/closed" "plain again"
settle
program kari
must does kari "os.chdir('$P/kari'); files = [os.open(name, os.O_WRONLY) for name in ['project/written', 'home/moved', 'single']]
files.append(os.open('project/emptied', os.O_WRONLY | os.O_TRUNC))
for file in files: os.write(file, b'public')
files.append(os.open('project/mapped', os.O_RDWR)); pages = mmap.mmap(files[-1], 0); pages[:6] = b'public'"
# This version is saved, and still held by its node.
must does kari "files.append(os.open('busy/held', os.O_WRONLY | os.O_CREAT, 0o644)); os.write(files[-1], b'SECRET'); os.close(os.dup(files[-1]))
os.pwrite(files[-1], b'public', 0)"
must save "$P/kari/after-the-close" x
must lab pause bergen-2
must as 7001 sh -c "cd '$B/kari'; chmod 755 project && chmod 644 single"
as 7001 chmod 755 "$B/kari/busy" 2>/dev/null
must as 7001 mv "$B/kari/home/moved" "$B/kari/moved"
must within 90 test -e "$S/kari/moved"
must within 90 as 7002 ls "$S/kari/project"
leaked=$(as 7002 grep -rls SECRET "$B" "$S")
plain=$(as 7002 grep -ls plain "$B"/kari/project/{closed,untouched} | wc -l)
must lab resume bergen-2
[ -z "$leaked" ] || shows "another user reads the old bytes of" $leaked
[ "$plain" = 2 ] || shows "a file that nobody was writing is closed to others"

must does kari "pages.flush(); pages.close(); [os.close(file) for file in files]"
for file in {"$B","$S"}/kari/{project/{written,emptied,mapped},moved,single}; do
    within 90 as 7002 grep -q public "$file" || shows "$file has been saved, and another user cannot read it"
done
holds
