#!/bin/bash
# Harm: a client moves or deletes what it never opened
# Promise: P39, P2
# Needs: plain use
# Story: A Windows machine has handles on a folder and on things in it. On the mount that folder is archived, and a new one is filled with the same names.
#   The machine renames and deletes through its handles, once with the newcomer open too. The new folder must stay as it is.
#   An editor must still be able to move a newer version of its own document aside. In the control the handles are closed unused.
# Cause: Samba makes each call with the path that it remembers.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
fill() { must mkdir -p "$M/current/"{plans,empty}; for name in log scrap; do must save "$M/current/$name" "$1"; done; }
fill own
must save "$M/hull" first
must lab share skarv
windows_client
must client_does "pc = Client('10.42.1.1'); hull = pc.open('hull', READ | DELETE)
plans, empty, log, scrap = (pc.open('current' + chr(92) + name, DELETE) for name in ('plans', 'empty', 'log', 'scrap'))"
must mv "$M/current" "$M/archive"
fill unrelated
must sed -i s/first/second/ "$M/hull"
if ! control; then
    must client_does "pc.read(pc.open('current' + chr(92) + 'log', READ), 4)"
    for step in "pc.rename(log, 'done')" "pc.rename(plans, 'old plans')" "pc.set(scrap, 13, bytes([1]))" "pc.set(empty, 13, bytes([1]))"; do
        client_does "$step" >/dev/null
    done
fi
for handle in plans empty log scrap; do client_does "pc.close($handle)" >/dev/null; done
[ "$(ls -m "$M/current")" = "empty, log, plans, scrap" ] || shows "the new folder is left with '$(ls -m "$M/current")'"
client_does "pc.rename(hull, 'hull.tmp'); pc.close(pc.open('hull', WRITE, disposition=2)); pc.rename(hull, 'hull.bak')" || shows "the editor cannot save"
holds
