#!/bin/bash
# Harm: a synced and closed save leaves its file, and is only in a conflict copy
# Promise: P8, P9, P20
# Needs: a client that has lost its connection in an earlier save
# Story: A client's overwrite is broken off. It comes back, makes room in the file, thinks better of it and sets the old length again.
#   A colleague on the mount saves a record, and the client closes. No call fails, and the record must stay. In the control nothing was broken off.
# Cause: the handle stays `is_doubted` though `refuse_if_in_doubt` lets its close pass, so nothing can finish it, and its release gives up
#   all that the file has got since (fs/src/samba/resumptions.rs, `release` in file_state/src/lib.rs).
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/ledger" "a=5 b=5 c=5"
must lab share skarv
windows_client
is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *ledger* ]]; }
control || must client_does "gone = Client('10.42.1.1'); gone.write(gone.open('ledger', WRITE, disposition=5), b'NEW-'); gone.link.close()"
must within 120 is_closed
must within 120 grep "a=5 b=5 c=5" "$M/ledger"

must client_does "back = Client('10.42.1.1'); file = back.open('ledger', WRITE)
for length in 30, 12: back.set(file, 20, struct.pack('<Q', length))"
must dd of="$M/ledger" bs=1 seek=8 conv=notrunc,fsync status=none <<<c=9
must grep c=9 "$M/ledger"
# To refuse the close would be honest.
must client_does "fails(IO_ERROR, lambda: back.close(file))"
has_lost_it() { ! grep -q c=9 "$M/ledger"; }
! within 10 has_lost_it || shows "the colleague's record has left the ledger: $(with_copies skarv-1 ledger)"
holds
