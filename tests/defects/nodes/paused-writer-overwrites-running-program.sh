#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: An installer has a program open for writing on a node that is then paused. Another node starts the program, which must not wait for that node.
#   The node wakes, the installer saves, and the program goes on in the new build's code.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
M=$(mnt bergen-1)
must cp /bin/sleep "$M/solver"
program installer
must does installer "file = os.open('$(mnt bergen-2)/solver', os.O_WRONLY); os.write(file, open('/bin/ls', 'rb').read())"
must lab pause bergen-2
beside "$M/solver" 600
must within 60 cmp "/proc/$!/exe" /bin/sleep
must lab resume bergen-2
does installer "os.close(file)" && shows "the installer saved over a running program"
cmp -s "$M/solver" /bin/sleep || shows "the running program has changed"
holds
