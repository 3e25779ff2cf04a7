#!/bin/bash
# Harm: half a rewrite has the name at every site, and no copy has the last whole version
# Promise: P39, P52
# Needs: a client that loses its connection
# Story: A Windows editor begins to rewrite a list in place, from its first byte, with a write of 64 KiB. A job on the mount appends a line. The editor loses its connection.
#   The file must not be left as the new version's head on the old one's tail, unless a copy has the old one. In the control no job appends.
# Cause: `write` in crates/file_state/src/lib.rs gives `has_partner` to a handle at its `FirstRecord` whenever another writes, so `abandon` finishes its half.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv bergen
B=$(mnt bergen-1) S=$(mnt skarv-1)
yes old | head -n 50000 >"$T/old"
must dd if="$T/old" of="$S/list" bs=1M conv=fsync
settle
must lab share skarv
windows_client
must client_does "pc = Client('10.42.1.1'); file = pc.open('list', READ | WRITE); pc.read(file, 65536); pc.write(file, b'NEW\n' * 16384)"
control || must dd of="$S/list" oflag=append conv=notrunc status=none <<<line
must client_does "pc.link.close()"
is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *list* ]]; }
must within 120 is_closed
settle
has_old() { local file; for file in "$B"/list*; do cmp -s -n 200000 "$T/old" "$file" && return; done; false; }
within 10 has_old || shows "the office has only $(ls "$B"), with these lines: $(uniq -c "$B/list" | xargs)"
holds
