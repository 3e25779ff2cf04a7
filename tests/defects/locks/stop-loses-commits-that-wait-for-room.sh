#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A program commits to a SQLite database with `synchronous=off`, while the disks of its site's other nodes are full. The node keeps the
#   commit in memory until there is room. It is then stopped with SIGTERM, and the commit is gone. On a local disk a clean stop loses nothing.
#   The commit may now be refused, if the node has heard of the full disks by then. The database must have exactly those that were confirmed.
# Cause: the last save before a stop could use no more of the disks than any other.
. "$(dirname "$0")/../lib.sh"

up <<E
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
E
DB=$(mnt bergen-1)/soundings.db
filler() { echo "$HAWSER_LAB/nodes/bergen-$1/disk/filler"; }
program logger
must does logger "import sqlite3; db = sqlite3.connect('$DB', isolation_level=None)"
must does logger "db.executescript('pragma journal_mode=truncate; pragma synchronous=off; create table t(v); insert into t values(1)')"
control || for n in 2 3; do dd if=/dev/zero of="$(filler $n)" bs=1M status=none 2>/dev/null; done
confirmed=2
said=$(does logger "db.execute('insert into t values(randomblob(500000))')") || confirmed=1
[[ $confirmed = 2 || $said == *"disk is full"* ]] || shows "the commit was refused, but not for lack of room: $said"
must lab stop bergen-1
rm -f "$(filler 2)" "$(filler 3)"
must within 60 save "$(mnt bergen-2)/other" "there is room"
rows=$(timeout 60 sqlite3 -cmd '.timeout 40000' "$(mnt bergen-2)/soundings.db" 'select count(*) from t' 2>&1)
[ "$rows" = "$confirmed" ] || shows "$confirmed rows were committed, and after a clean stop the database has: $rows"
holds
