#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A Windows program loads two drawings and closes them, and bergen's versions arrive. A preview on its machine reads one, and the same account on another
#   machine reads the other. The program saves both, the second after connecting anew. Bergen's versions are gone with no copy and no record.
#   A third drawing, which it loads only afterwards, needs neither.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client
for name in previewed elsewhere fresh; do must save "$B/$name" first; done
must lab settle
must client_does "def load(pc, name): file = pc.open(name, READ); pc.read(file, 99); pc.close(file)
def store(pc, name): file = pc.open(name, WRITE); pc.write(file, b'the long work of skarv'); pc.close(file)
cad = Client('10.42.2.1'); load(cad, 'previewed'); load(cad, 'elsewhere')"
for name in previewed elsewhere fresh; do must save "$B/$name" "bergen's $name"; done
must lab settle
must client_does "load(cad, 'previewed'); load(Client('10.42.2.1'), 'elsewhere'); load(cad, 'fresh')
store(cad, 'previewed'); store(cad, 'fresh'); store(Client('10.42.2.1'), 'elsewhere')"
settle
has_trace() { grep -rq "bergen's $1" "$B" || on skarv-1 unread | grep -q " $1 "; }
for name in previewed elsewhere; do has_trace $name || shows "bergen's version of $name is gone without a trace"; done
! has_trace fresh || shows "a version that the program had loaded is taken for unread"
holds
