#!/bin/bash
# Harm: lost data
# Promise: P116 (`site rescue` archives every file that the primary may lack).
# Needs: a link that is slow or has just died, and a rename during the rescue
# Story: A vessel's link dies, and a logger confirms a record. `site rescue` begins, and a second later the logger rotates its file.
#   The rescue exits 0, and the record, which was saved before it began, is not in the archive. The control rotates before the rescue.
# Cause: `unsent` (crates/node/src/unsent.rs) takes its rows, then waits up to 5 s for the peer, and lists paths from the old rows.
#   `send_archive` looks those paths up in new rows. A name that has gone meanwhile fails the whole rescue, and one that is another file's passes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
rotate() { must mv "$S/depth.log" "$S/depth.log.1"; must save "$S/depth.log" later; }
settle; must lab cut skarv
must save "$S/depth.log" confirmed-record
control && rotate
beside on skarv-1 site rescue "$T/rescued.tar" >"$T/said" 2>&1; rescue=$!
sleep 1
control || rotate
wait $rescue || holds "the rescue fails: $(head -n 1 "$T/said")"
grep -qa confirmed-record "$T/rescued.tar" || shows "the rescue exited 0 with only $(tar tf "$T/rescued.tar" | xargs), and without the record"
holds
