#!/bin/bash
# Harm: a needless copy
# Needs: one fault
# Story: A program saves a file of another site's, which it has not read, by deleting and creating it. Its node is killed before the new file is saved,
#   so the old one comes back. The program saves again in the same way. That should leave a record in `hawser unread`, as without the crash,
#   but leaves a conflict copy (P20). In the control the first save completes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo:3
B=$(mnt bergen-1) O=$(mnt oslo-1)
must save "$B/doc" first
settle
program writer
must does writer "os.remove('$O/doc'); broken = open('$O/doc', 'w')"
if control; then must does writer "broken.write('half'); broken.close()"; fi
must lab kill oslo-1
sleep 2
must lab start oslo-1
control || must within 60 grep first "$O/doc"
must does writer "os.remove('$O/doc'); file = open('$O/doc', 'w'); file.write('second'); file.close()"
settle
found=$(cd "$B" && grep -r . | xargs)
[ "$found" = doc:second ] || shows "bergen has: $found"
holds
