#!/bin/bash
# Harm: a synced append leaves its file, and is only in a conflict copy
# Promise: P3, P8, P9
# Needs: a client that loses its connection
# Story: A clerk changes one record of a ledger through Samba. A job on the mount, which keeps the ledger open, appends a line and syncs it.
#   The clerk's connection is lost. The ledger must still have the line. In the control the clerk closes the file first.
# Cause: `abandon` in fs/src/open/closing.rs no longer counts a writer whose writes are finished, and an append sets no `has_partner`.
#   So the version before the clerk's record gets the name back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/ledger" "a=5 b=5 c=5"
must lab share skarv
windows_client
program job
must does job "log = os.open('$M/ledger', os.O_WRONLY | os.O_APPEND)"
must client_does "clerk = Client('10.42.1.1'); file = clerk.open('ledger', READ | WRITE); write_at(clerk, file, 4, b'b=4')"
must does job "os.write(log, b'd=9'); os.fsync(log)"
! control || must client_does "clerk.close(file)"
must client_does "clerk.link.close()"
is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *ledger* ]]; }
must within 120 is_closed
grep -q d=9 "$M/ledger" || shows "the synced line has left the ledger: $(with_copies skarv-1 ledger)"
holds
