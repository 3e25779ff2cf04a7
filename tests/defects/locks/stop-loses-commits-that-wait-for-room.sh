#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A program commits to a SQLite database with `synchronous=off`, while the disks of its site's other nodes are full. The node keeps the
#   commit in memory until there is room. It is then stopped with SIGTERM, and the commit is gone. On a local disk a clean stop loses nothing.
#   The commit may now be refused, if the node has heard of the full disks by then. The database must have exactly those that were confirmed.
#   Once it has heard, a commit must be refused. Lines that were written to an open file before the disks filled must survive the stop.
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
head -c 500000 /dev/urandom >"$T/lines"
must does logger "log = os.open('$(mnt bergen-1)/log', os.O_WRONLY | os.O_CREAT); os.write(log, open('$T/lines', 'rb').read())"
control || for n in 2 3; do dd if=/dev/zero of="$(filler $n)" bs=1M status=none 2>/dev/null; done
confirmed=2
said=$(does logger "db.execute('insert into t values(randomblob(500000))')") || confirmed=1
[[ $confirmed = 2 || $said == *"disk is full"* ]] || shows "the commit was refused, but not for lack of room: $said"
if ! control; then
    has_heard() { ! save "$(mnt bergen-1)/probe" probe; }
    must within 60 has_heard
    said=$(does logger "db.execute('insert into t values(randomblob(500000))')") && shows "a commit was taken, though the disks are known to be full"
    [[ $said == *"disk is full"* ]] || shows "the last commit was refused, but not for lack of room: $said"
fi
must lab stop bergen-1
rm -f "$(filler 2)" "$(filler 3)"
must within 60 save "$(mnt bergen-2)/other" "there is room"
rows=$(timeout 60 sqlite3 -cmd '.timeout 40000' "$(mnt bergen-2)/soundings.db" 'select count(*) from t' 2>&1)
[ "$rows" = "$confirmed" ] || shows "$confirmed rows were committed, and after a clean stop the database has: $rows"
cmp -s "$T/lines" "$(mnt bergen-2)/log" || shows "after a clean stop the log lacks lines that were accepted"
holds
