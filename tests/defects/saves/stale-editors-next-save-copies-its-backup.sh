#!/bin/bash
# Harm: a needless copy
# Needs: plain use
# Story: An editor that has missed the vessel's version saves as vim does: it renames the file to a backup, and writes a new one. That leaves a conflict copy.
#   Its next save leaves the same bytes once more, as a conflict copy of the backup. It must not, whether the editor keeps its backups or deletes them.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in kept deleted; do must save "$B/$name" first; done
must lab settle
program editor
must does editor "os.chdir('$B'); open('kept').read(); open('deleted').read()
def save(name, text):
    if os.path.exists(name + '~'): os.unlink(name + '~')
    os.rename(name, name + '~')
    with open(name, 'w') as file: file.write(text)"
for name in kept deleted; do must save "$S/$name" "$name at sea"; done
must lab settle
for text in second third fourth; do
    must does editor "save('kept', '$text'); save('deleted', '$text'); os.unlink('deleted~')"
done
must does editor "os.chdir('/')"
settle
for name in kept deleted; do
    grep -qs "$name at sea" "$S/$name (conflict "* || shows "the vessel's version of $name has no copy"
    [ "$(find "$S" -name "$name*conflict*" | wc -l)" = 1 ] || shows "there are: $(cd "$S" && echo "$name"*)"
done
holds
