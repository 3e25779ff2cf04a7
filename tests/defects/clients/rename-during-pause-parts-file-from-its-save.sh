#!/bin/bash
# Harm: a moved file keeps its old bytes after a confirmed save, which ends as the conflict copy of a name that has no file
# Promise: P8, P20
# Needs: a node that is paused for over 10 s
# Story: A program is rewriting a file when its node is paused. Another node of the site renames the file. The node goes on, and the program finishes and saves.
#   The renamed file has the old bytes. The control has no pause.
# Cause: `in_place_of` in crates/tree/src/local/resume.rs looks for the last whole version only under the name that the rewrite had.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/draft" old
settle
program writer
must does writer "file = os.open('$A/draft', os.O_WRONLY | os.O_TRUNC); os.write(file, b'new ')"
must within 90 grep new "$B/draft"
if ! control; then
    must lab pause bergen-1
    must within 90 grep old "$B/draft"
fi
must mv "$B/draft" "$B/final"
control || must lab resume bergen-1
must does writer "os.write(file, b'model'); os.fsync(file); os.close(file)"
[ "$(cat "$B/final")" = "new model" ] || shows "final has '$(cat "$B/final")', in $(ls -m "$B")"
holds
