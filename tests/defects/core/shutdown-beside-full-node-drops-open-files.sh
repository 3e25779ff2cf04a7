#!/bin/bash
# Harm: lost data
# Promise: P50 (open files are saved at SIGTERM, also when nodes are stopped one after another), P7, P94.
# Needs: one full disk of three, and an orderly shutdown
# Story: Another program has filled the third node's disk, and the other two carry on. The office is shut down with SIGTERM, node after node. A logger on the
#   second node has a file open, and a program there has an SQLite database in WAL mode. After the restart its lines, and transactions that SQLite
#   had confirmed, are gone. In the control the full node is stopped first, and all are kept.
# Cause: crates/node/src/open_files.rs, `save_before_majority_goes`, counts every node that is not `Down` as staying, also one that can store nothing
#   or has no vote. So the second node neither saves nor pauses at the first one's farewell, after which no save can reach a majority.
# Remedy: count only voters that serve, or save at every farewell.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 256\n')
A=$(mnt bergen-1) B=$(mnt bergen-2) filler=$HAWSER_LAB/nodes/bergen-3/disk/filler
dd if=/dev/zero of="$filler" bs=64k conv=fsync 2>/dev/null
must dd if=/dev/urandom of="$A/hull.dwg" bs=1M count=2 conv=fsync
program logger
must does logger "import sqlite3
db = sqlite3.connect('$B/parts.db', isolation_level=None)
db.executescript('pragma journal_mode = wal; create table parts (number); pragma synchronous = normal')
log = os.open('$B/survey.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.fsync(log)
for number in range(100):
    os.write(log, os.urandom(500).hex().encode() + b'\n')
    db.execute('insert into parts values (?)', (number,))"

control && must lab stop bergen-3
for node in bergen-{1,2,3}; do must lab stop "$node"; done
must rm "$filler"
must lab start bergen

count() { lines=$(wc -l <"$A/survey.log") rows=$(timeout 60 sqlite3 -cmd '.timeout 30000' "$A/parts.db" 'select count(*) from parts'); }
has_all() { count; [ "$lines" = 100 ] && [ "$rows" = 100 ]; }
within 5 has_all && holds "all lines and transactions were kept"
grep -h 'are lost\|lab: ended' "$(log bergen-2)"
shows "of 100 lines $lines are left, and of 100 confirmed transactions $rows"
