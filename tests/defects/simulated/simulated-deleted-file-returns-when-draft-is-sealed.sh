#!/bin/bash
# Story: One site moves a file out and deletes it. Another closes and moves its folder, and saves the file. Sealing brings the old version back, though the draft was said to hide nothing.
#   This is the simulator's seed 1000883, shrunk. It has not been tried on a real fleet.
# Harm: a deleted file shows again. Nothing is lost.
# Cause: not traced. 0ec16ca0 fails in the same way.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(5, Exact)
Do(0, 0, Mkdir("a-wal"))
Do(0, 0, Mkdir("a-wal/a"))
Do(0, 0, Mkdir("a-wal/a/f.dwg"))
Do(0, 0, Write("a-wal/a/f.dwg/f.dwg", "same"))
Settle
Do(1, 2, Rename("a-wal/a/f.dwg/f.dwg", "a"))
Do(3, 0, Xattr("a-wal", "security.NTACL", Some("1")))
Do(3, 1, Rename("a-wal/a/f.dwg", "a-wal/a-wal"))
Do(1, 2, Unlink("a"))
Do(3, 2, Write("a-wal/a-wal/f.dwg", "v13"))
Talk(1, 3)
RON
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said:3:200}"
