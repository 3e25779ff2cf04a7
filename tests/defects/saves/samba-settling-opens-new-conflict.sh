#!/bin/bash
# Harm: a needless conflict copy
# Needs: ordinary use
# Story: A Windows user's saves have become conflict copies. They delete each original unread, and give the copy its name, at once or later.
#   The original comes back as a new conflict. Breaks P20.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
windows_client
for name in quick slow; do must save "$B/$name" first; done
must lab settle
must lab cut skarv
for name in quick slow; do must save "$B/$name" bergen; done
must client_does "pc = Client('10.42.2.1')
for name in 'quick', 'slow': file = pc.open(name, READ | WRITE); pc.read(file, 9); pc.write(file, b'skarv\n'); pc.close(file)"
must lab heal
settle
must client_does "def delete(name): pc.close(pc.open(name, DELETE, DELETE_ON_CLOSE))
def rename(copy, name): file = pc.open(copy, DELETE); pc.rename(file, name); pc.close(file)
delete('slow'); delete('quick'); rename('$(basename "$S/quick "*)', 'quick')"
settle
must client_does "rename('$(basename "$S/slow "*)', 'slow')"
settle
[ "$(cd "$B" && grep . -- * | xargs)" = "quick:skarv slow:skarv" ] || shows "the files are: $(ls -m "$B")"
holds
