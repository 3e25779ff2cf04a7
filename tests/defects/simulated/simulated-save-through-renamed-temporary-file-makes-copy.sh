#!/bin/bash
# Story: A program writes a temporary file, which another opens. The first renames it over the document, and the second then empties it through its handle.
#   This is the simulator's seed 9007199254761612, shrunk. It has not been tried on a real fleet.
# Harm: a needless conflict copy at one site. Nothing is lost.
# Cause: by reading, the rename gives the bytes another version, which the second program's handle does not know for the one that it has read.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(2, Exact)
Do(0, 0, Write("b", "v1"))
Settle
Do(1, 0, Write("~WRD0.tmp", "twin"))
Do(1, 1, Open("~WRD0.tmp"))
Do(1, 0, Rename("~WRD0.tmp", "b"))
Do(1, 1, Close(""))
RON
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said:3:200}"
