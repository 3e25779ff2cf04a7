#!/bin/bash
# Harm: a wrong answer to an auditor
# Story: A vessel is backed up, shows a new revision from the office, and is then lost and rebuilt, or with WAY=disk put back from an old disk. The revision comes a second time.
#   Its past must not claim the old revision for a second at which it showed the new one. The seconds before the backup and after the rebuild stay.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
mark() { sleep 1.1; date -u +%F_%H.%M.%SZ; sleep 1.1; }
must save "$B/hull" "revision A"; settle
before=$(mark)
must save "$S/log" entry
must on skarv-1 backup create "$T/backups"
must lab snapshot skarv-1 old
must save "$B/hull" "revision B"; settle
between=$(mark)
if [ "${WAY:-}" = disk ]; then
    must lab roll-back skarv-1 old; must lab start skarv-1
else
    must lab stop skarv-1; must rm -r "$(data skarv-1)"
    must lab exec skarv "$HAWSER" backup rebuild "$T/backups" --data "$(data skarv-1)" --yes
    launch skarv-1
fi
must within 90 grep -q "revision B" "$S/hull"
after=$(mark)

past() { cat "$S/.hawser/past/$1/hull" 2>&1; }
[ ! -e "$S/.hawser/past/$between" ] || shows "the vessel showed revision B and has forgotten it, yet its past says: $(past "$between")"
[ "$(past "$before")" = "revision A" ] || shows "before the backup: $(past "$before")"
[ "$(past "$after")" = "revision B" ] || shows "after the rebuild: $(past "$after")"
holds
