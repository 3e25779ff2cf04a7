#!/bin/bash
# Harm: a wrong answer
# Needs: ordinary use
# Story: A client has a drawing open through one node's Samba, and lets others only read it. Through another node's, a second client deletes it as Windows does:
#   it opens the file for deleting, marks it, and closes it. Only the close is refused, of which Windows tells no program. So the delete seems to
#   have worked, and the file stays. In the control both use one server, which refuses the open.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-1)
must lab share skarv
windows_client
must save "$M/hull" drawing
if control; then server=10.42.1.1; else server=10.42.1.2; fi
must client_does "first, second, OTHERS_MAY_READ, DISPOSITION = Client('10.42.1.1'), Client('$server'), 1, 13
held = first.open('hull', READ | WRITE, share=OTHERS_MAY_READ)"
said=$(client_does "file = second.open('hull', DELETE); second.set(file, DISPOSITION, bytes([1]))") && shows "the delete was granted"
[[ $said == *0xc0000043* ]] || untried "$said"
holds
