#!/bin/bash
# Harm: `getcwd` names a folder that is gone
# Promise: P8, P39; semantics: "`getcwd` gives the true spelling"
# Needs: a fleet that ignores case
# Story: Kari stands in Hull/draft. A colleague runs `find hull -name draft -execdir mv draft final`. Kari's `getcwd` goes on saying Hull/draft.
#   In the control the colleague types Hull.
# Cause: the kernel moved only the entry of the directory's alias.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(echo "case_insensitive = true"; topology_of bergen)
M=$(mnt bergen-1) TYPED=hull
control && TYPED=Hull
must mkdir -p "$M/Hull/draft"
settle
program kari
must does kari "os.chdir('$M/Hull/draft')"
must find "$M/$TYPED" -name draft -prune -execdir mv draft final ';'
within 10 does kari "assert os.getcwd().endswith('/final')" || shows "10 s after the rename: $(does kari 'assert False, os.getcwd()')"
holds
