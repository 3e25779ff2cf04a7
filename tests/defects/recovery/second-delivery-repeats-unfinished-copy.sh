#!/bin/bash
# Harm: a needless copy
# Needs: three faults
# Story: As outvoted-node-drops-only-copy, with a drawing that is half rewritten. The third node delivers twice, as it does if it crashes before it has dropped its rows.
#   The half becomes a conflict copy each time. In the control it delivers once.
# Cause: see journal/bugs/second-delivery-repeats-unfinished-copy.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
S=$(mnt skarv-3)
must save "$S/hull" whole
settle
must lab snapshot skarv monday
program editor
must does editor "f = os.open('$S/hull', os.O_WRONLY | os.O_TRUNC); os.write(f, b'half')"
must sync --file-system "$S"
must on skarv-3 verify
must lab snapshot skarv-3 tuesday
must lab roll-back skarv monday
must lab start skarv
must save "$(mnt skarv-1)/note" wednesday
delivers() { must lab roll-back skarv-3 tuesday; must lab start skarv-3; must timeout 90 cat "$S/note"; }
delivers
control || delivers
copies=$(grep -lx half "$S"/hull* | wc -l)
[ "$copies" = 1 ] || shows "$copies files have the half"
holds
