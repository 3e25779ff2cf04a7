#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: Another program fills a node's disk, and the metadata store comes to a flush or a compaction before there is room again. From then on the node applies
#   nothing: renames and deletes wait, which need no room (docs/promises.md, `NoWaiting` and `NoRefusal`). It ends when somebody makes room.
# Cause: a flush that fails ends fjall's worker, and the database takes no more writes. crates/store/src/lib.rs, `recover`, opens a copy of it,
#   and needs twice the journals' size for that, which is more than the reserve.
# Remedy: keep commits in memory meanwhile (`Store::unwritten`), and have the site log put off whatever needs the store synced.
. "$(dirname "$0")/../lib.sh"

up <<X
[[site]]
name = "skarv"
disk_mib = 512
X
S=$(mnt skarv-1) FILLER=$HAWSER_LAB/nodes/skarv-1/disk/filler
# Large attributes make a long journal quickly. Zeros then fill the memory table, and take next to no room in the journal.
must timeout 100 python3 -c '
import glob, os, sys
path, rows = sys.argv[1:]
open(path, "w").close()
while not glob.glob(rows + "/*/keyspaces/1/tables/*"): os.setxattr(path, "user.note", os.urandom(60000))
os.setxattr(path, "user.note", bytes(60000))' "$S/0" "$(data skarv-1)/rows"
# It takes all that there is, and then fails.
control || fallocate -l 512M "$FILLER" 2>/dev/null
control || [ "$(df -B1 --output=avail "${FILLER%/*}" | tail -n 1)" -lt $((4 << 20)) ] || untried "the disk could not be filled"

for n in $(seq 600); do
    timeout -s KILL 15 mv "$S/$((n - 1))" "$S/$n" 2>"$T/error" && continue
    rm -f "$FILLER"
    shows "rename $n had not succeeded after 15 s $(cat "$T/error")"
done
holds
