#!/bin/bash
# Harm: a needless copy
# Needs: ordinary use
# Story: A program saves a file that bergen once made, by renaming it to a backup and a new one into place. It misses one save of its own site:
#   in the audit its own, whose answer a crash had swallowed, and here another process's, before a restart. It saves twice more, and the backup
#   gets a conflict copy. That must not happen, whether or not it has ever read the file, and whatever it calls the backup.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
names=(halfway other read unread)
for name in "${names[@]}"; do must save "$B/$name" first; done
settle
program writer
must does writer "open('$S/read').read(); open('$S/halfway').read()
def save(text):
    for name, backup in ('halfway', 'halfway.bak'), ('other', 'other.previous'), ('read', 'read.bak'), ('unread', 'unread.bak'):
        with open('$S/new-' + name, 'w') as file: file.write(text)
        os.rename('$S/' + name, '$S/' + backup)
        os.rename('$S/new-' + name, '$S/' + name)"
for text in second third; do
    must does writer "save('$text')"
    must lab settle
done
if ! control; then
    must does writer "os.rename('$S/halfway', '$S/halfway.bak')"
    for name in "${names[@]}"; do must save "$S/$name" missed; done
    must lab restart skarv-1
    must within 60 ls "$S/read"
fi
for text in fourth fifth; do
    must lab settle
    must does writer "save('$text')"
done
settle
found=$(cd "$B" && grep -r . | LC_ALL=C sort | xargs)
[ "$found" = "halfway.bak:fourth halfway:fifth other.previous:fourth other:fifth read.bak:fourth read:fifth unread.bak:fourth unread:fifth" ] ||
    shows "bergen has: $found"
holds
