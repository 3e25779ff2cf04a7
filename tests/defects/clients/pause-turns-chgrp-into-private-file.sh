#!/bin/bash
# Harm: wrong answer; people are shut out, at every site
# Promise: P2; docs/semantics.md ("each rewrite has its name again ... with any mode or attribute that was set meanwhile")
# Needs: one node of three is paused for over 10 s
# Story: A job rewrites a report of mode 644, and sets 664. While its node is paused, a colleague gives the report to the crew's group. Afterwards
#   that is undone and the mode is 600, which nobody has asked for. There is no conflict. The control has no pause, and ends with 664 and that group.
# Cause: crates/tree/src/local/resume.rs, `with_changes_since`: if both sides have changed any right, `no_wider_than` closes the file, since their groups differ.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$B/report" old
must chmod 644 "$B/report"
settle
program job
must does job "file = os.open('$A/report', os.O_WRONLY | os.O_TRUNC); os.write(file, b'half'); os.fchmod(file, 0o664)"
if ! control; then
    must lab pause bergen-3
    must within 60 grep -q old "$B/report"
fi
must chgrp 7000 "$B/report"
control || must lab resume bergen-3
must does job "os.write(file, b' and the rest'); os.close(file)"
settle
has=$(stat -c 'mode %a and group %g' "$B/report")
[ "$has" = "mode 664 and group 7000" ] || shows "the report has $has. $(on bergen-1 conflicts | tail -n 1)"
holds
