#!/bin/bash
# Harm: lost data
# Promise: P116 (`site rescue` archives every file that the primary may lack), P52 (half a rewrite never takes the name), P1.
# Needs: plain use
# Story: A vessel that is cut off has saved a model. A program is half-way through writing it again, and those writes have been made durable, here by `sync`,
#   otherwise after 30 s. `site rescue` exits 0 and says nothing. Its archive has the half under the model's name, and the saved version under none.
#   It is the same at a site that has been retired, where the program can never finish. In the control no rewrite has begun.
# Cause: crates/node/src/control/rescue.rs, `send_archive`, writes what `stat` shows. `backup restore` had this mistake, and now asks `if_broken_off`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab cut skarv
must save "$S/hull" "the whole model"
sleep 2.5
program editor
control || must does editor "os.write(os.open('$S/hull', os.O_WRONLY | os.O_TRUNC), b'HALF')"
must sync "$S/hull"
on skarv-1 site rescue "$T/rescued.tar"; status=$?
has=$(tar xOf "$T/rescued.tar" hull)
[ "$has" = "the whole model" ] || shows "rescue exited with $status, its hull has '$has', and the archive has only: $(tar tf "$T/rescued.tar" | xargs)"
holds
