#!/bin/bash
# Harm: half a change replaces a whole file, with no copy
# Promise: P10
# Needs: a client that loses its connection
# Story: A client has written one of the two records of a transfer, with no lock, when it loses its connection. A colleague has the file open for writing,
#   and has neither read nor written it. The old version must keep its name, as it does in the control, which has no colleague.
#   In a second file the colleague has read the record, which must therefore stay.
# Cause: `abandon` took an open for writing as proof that somebody has built on the record.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/stock.dat" "a=5 b=5 c=5"
must save "$M/read.dat" "a=5 b=5 c=5"
must lab share skarv
windows_client
has_opens() { [ "$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L | grep -c '\.dat')" = "$1" ]; }
control || must client_does "colleague = Client('10.42.1.1'); idle = colleague.open('stock.dat', READ | WRITE)"
must client_does "clerk, reader = Client('10.42.1.1'), Client('10.42.1.1'); seen = reader.open('read.dat', READ | WRITE)
for name in 'stock.dat', 'read.dat': write_at(clerk, clerk.open(name, READ | WRITE), 4, b'b=4')
assert reader.read(seen, 7) == b'a=5 b=4'; clerk.link.close()"
must within 30 has_opens "$(control && echo 1 || echo 2)"
within 30 grep -q "a=5 b=5 c=5" "$M/stock.dat" || shows "stock.dat has '$(cat "$M/stock.dat")', in $(ls -m "$M")"
grep -q b=4 "$M/read.dat" || shows "a record that a colleague has read is gone"
holds
