#!/bin/bash
# Harm: people get in who should not
# Promise: the table of `--mirror` in moving-in.md
# Needs: a whole site that is put back from an old disk, and another site
# Story: A site's only node mirrors the old server. It is put back from a snapshot that is one pass old, and gets that pass's changes from another site.
#   The source then closes a file that it had opened for a day. The next pass leaves it open to all. The control only restarts the node.
# Cause: crates/import/src/mirror/tally.rs compares the memory with a count at the site, and here both have gone back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites oslo bergen
pass() { on bergen-1 import "$T/old" --to archive --mirror; }
mkdir "$T/old"; echo secret >"$T/old/salaries"; chmod 600 "$T/old/salaries"
must pass; settle
must lab snapshot bergen-1 monday
chmod 644 "$T/old/salaries"
must pass; settle
if control; then must lab kill bergen-1; else must lab roll-back bergen-1 monday; fi
must lab start bergen-1; settle

chmod 600 "$T/old/salaries"
pass; settle
! as 7001 cat "$(mnt oslo-1)/archive/salaries" 2>/dev/null || shows "anybody can read the salaries"
holds
