#!/bin/bash
# Story: A node with a large tree keeps its counts for `hawser usage` over a restart. Counts that are old or damaged, as a crash
#   may leave them, must not give a wrong answer.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1) KEPT=$(data bergen-1)/census
many() {
    python3 -c 'import sys, tarfile
with tarfile.open(fileobj=sys.stdout.buffer, mode="w|") as tar:
    for n in range(100_000): tar.addfile(tarfile.TarInfo(f"{n // 1000}/{n}"))' | ON_S=600 on bergen-1 import - --to many
}
has() { on bergen-1 usage --json | python3 -c 'import json, sys; it = json.load(sys.stdin); print(it["files"], it["bytes"])' | grep -qx "$1 $2"; }
many >/dev/null 2>&1
has 100000 0 || untried "the files were not imported"
must cp -a "$KEPT" "$T/earlier"
must lab stop bergen-1
must touch -d 2001-01-01 "$KEPT"/*
must lab start bergen-1
has 100000 0 || shows "the answer differs after a restart"
[ "$(find "$KEPT" -type f ! -newermt 2002-01-01 | wc -l)" -gt 40 ] || shows "the node has counted everything again"

must save "$B/many/50/50000" four
must lab stop bergen-1
must cp -a "$T/earlier/." "$KEPT"
for file in "$KEPT"/*-0; do echo damaged >"$file"; done
must lab start bergen-1
has 100000 5 || shows "an old count is believed"
holds
