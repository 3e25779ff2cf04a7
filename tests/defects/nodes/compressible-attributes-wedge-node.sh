#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: As in root-deleting-attributes-wedges-node, but the attributes compress well.
# Cause: a rename or a delete was weighed by the compressed size of the attributes, though they wait in memory as they are.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 512\n')
S=$(mnt skarv-1) FILLER=$HAWSER_LAB/nodes/skarv-1/disk/filler
must save "$S/plain" text
must timeout 100 python3 -c '
import glob, os, sys
os.chdir(sys.argv[1])
for n in range(100):
    open(f"large-{n}", "w").close()
    for name in ("user.a", "user.b"): os.setxattr(f"large-{n}", name, bytes(64000))
open("0", "w").close()
while not glob.glob(sys.argv[2] + "/*/keyspaces/1/tables/*"): os.setxattr("0", "user.note", os.urandom(60000))
os.setxattr("0", "user.note", bytes(60000))' "$S" "$(data skarv-1)/rows"
fallocate -l 512M "$FILLER" 2>/dev/null
for n in $(seq 3000); do
    grep -q "kept in memory" "$(log skarv-1)" && break
    must timeout -s KILL 60 mv "$S/$((n - 1))" "$S/$n"
done
grep -q "kept in memory" "$(log skarv-1)" || untried "no flush failed"

stuck() { rm -f "$FILLER"; shows "$@"; }
for n in $(seq 0 99); do
    timeout -s KILL 30 rm "$S/large-$n" 2>"$T/error" || grep -q "No space" "$T/error" || stuck "delete $n neither succeeded nor was refused"
done
timeout -s KILL 30 rm "$S/plain" || stuck "a plain file cannot be deleted"
rm "$FILLER"
within 60 sh -c "rm -f '$S'/large-*" || shows "the files cannot be deleted although there is room again"
holds
