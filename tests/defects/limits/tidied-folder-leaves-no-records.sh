#!/bin/bash
# Story: A vessel has made a project of 2,600 files, which nobody ashore has read. The office replaces it by its own, and at once
#   renames the folder inside: `rm -r project; mv project.new project; mv project/parts project/parts-2027`. Only 512 or 1,024 of its files
#   get a lasting record. The vessel is told nothing of the others, and they end with the history.
# Harm: loss, once the history has ended. With 512 files or fewer, or a pause before the last `mv`, each has its record.
# Promise: P80, a passing record "becomes lasting if this site puts other bytes there".
# Needs: a script that goes on after its `mv`, or a person who does within a few seconds if the folder is very large.
# Cause: `settle_some` (crates/tree/src/local/supplanted.rs) leaves all but 512 routes to ticks, which look at the tree as it is by then.
#   They follow the folder that was put there, but nothing that has been moved or removed inside it.
. "$(dirname "$0")/../lib.sh"

count=${COUNT:-2600}
fill() {
    python3 -c 'import sys, tarfile
for n in range(int(sys.argv[1])):
    body, info = f"{sys.argv[2]} {n}\n".encode(), tarfile.TarInfo(f"parts/f{n}")
    info.size = len(body)
    sys.stdout.buffer.write(info.tobuf() + body.ljust(512, b"\0"))
sys.stdout.buffer.write(bytes(1024))' "$count" "$1" | ON_S=300 on "$1" import - --to "$2"
}
sites bergen skarv
B=$(mnt bergen-1)
must fill skarv-1 project
must fill bergen-1 project.new
LAB_S=300 settle
must rm -r "$B/project"
LAB_S=300 settle

must python3 -c 'import os, sys
os.chdir(sys.argv[1])
os.rename("project.new", "project")
sys.argv[2] or os.rename("project/parts", "project/parts-2027")' "$B" "${CONTROL:-}"
ON_S=300 must on bergen-1 wait
LAB_S=300 settle

lasting_records skarv-1 >"$T/records" || untried "the records could not be listed"
records=$(wc -l <"$T/records")
[ "$records" = "$count" ] || shows "$records of the vessel's $count replaced files have a lasting record"
holds
