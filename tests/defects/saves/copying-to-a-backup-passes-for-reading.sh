#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: An editor loads a file, and the vessel's version arrives. The editor saves as vim does with another user's file: it copies the file to a backup,
#   overwrites it, and deletes the backup. The copying passes for having read that version, which is gone with no copy and no record.
#   An editor that has loaded the file again needs neither, however it saves.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in stale reloaded; do must save "$B/$name" first; done
must lab settle
program editor
must does editor "os.chdir('$B'); open('stale').read(); open('reloaded').read()"
for name in stale reloaded; do must save "$S/$name" "$name at sea"; done
must lab settle
must does editor "open('reloaded').read()
for name in 'stale', 'reloaded':
    with open(name) as file, open(name + '~', 'w') as backup: backup.write(file.read())
    with open(name, 'w') as file: file.write('edited')
    os.unlink(name + '~')
os.chdir('/')"
settle
has_trace() { grep -rq "$1 at sea" "$B" || on bergen-1 unread | grep -q " $1 "; }
has_trace stale || shows "the vessel's version is gone without a trace"
! has_trace reloaded || shows "a version that the editor had loaded is taken for unread"
holds
