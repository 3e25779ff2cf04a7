#!/bin/bash
# Harm: security
# Needs: an administrator's command
# Story: An archive lists each directory after its contents, as `find -depth` does. Two of them are private, and the tree has open ones of those names.
#   The import reports that at the end, but the files are in them by then, and everybody can read them. Breaks P36 and P26.
. "$(dirname "$0")/../lib.sh"

sites bergen
M=$(mnt bergen-1)
must install -d -m 755 "$M"/{top,inner,inner/kari,inner/kari/known,inner/open} "$T"/old{,/open}
must install -d -m 700 -o 7001 -g 7001 "$T/old/kari"
must install -d -m 755 "$T"/old/kari/{known,new}
for file in "$T"/old/kari/{,known/,new/}letter; do must save "$file" salary; done
for file in "$T/old/open/notice" "$M/inner/kari/earlier"; do must save "$file" public; done
archive() { (cd "$1" && find . -depth | tar -c --no-recursion -T -); }
# A run that is broken off brings one file.
tar -C "$T/old" -c ./kari/letter | on bergen-1 import - --to inner || untried "the first run failed"
archive "$T/old" | on bergen-1 import - --to inner && shows "the import into inner succeeded"
archive "$T/old/kari" | on bergen-1 import - --to top && shows "the import into top succeeded"
[ "$(grep -rl salary "$M" | wc -l)" = 6 ] || untried "the letters were not imported"
read=$(as 7002 grep -rls salary "$M")
[ -z "$read" ] || shows "another user reads" $read
[ "$(as 7002 grep -rls public "$M" | wc -l)" = 2 ] || shows "a file was closed that the source did not protect"
holds
