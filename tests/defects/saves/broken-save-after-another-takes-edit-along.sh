#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: An editor at the office saves a drawing, and at once begins to save again: it renames the drawing to `plan.dwg~`, and gets no further.
#   A vessel has edited the drawing meanwhile. Its edit ends under the backup's name, where the next save destroys it.
# Cause: crates/tree/src/local/stall.rs, `make_backups`, passes over a file that has been saved in the same draft, so its rename is sealed as a move.
# Remedy: take that rename for half a save too.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/plan.dwg" first
settle
must lab cut skarv
must save "$S/plan.dwg" vessel

must python3 - "$B" "${CONTROL:+3}" <<'END'
import os, sys, time
os.chdir(sys.argv[1])
open("plan.dwg").read()
with open("new.tmp", "w") as file:
    file.write("office\n")
    file.flush()
    os.fsync(file.fileno())
os.rename("plan.dwg", "plan.bak")
os.rename("new.tmp", "plan.dwg")
time.sleep(int(sys.argv[2] or 0))
os.rename("plan.dwg", "plan.dwg~")
END
sleep 3
must lab heal
settle

for top in "$B" "$S"; do
    grep -qx office "$top"/plan* || shows "the office's save is gone"
    grep -qsx vessel "$top"/plan*.dwg || shows "the vessel's edit is only at: $(cd "$top" && grep -lx vessel -- *)"
done
holds
