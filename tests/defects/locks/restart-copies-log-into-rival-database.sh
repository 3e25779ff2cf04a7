#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: As in database-regains-its-name-without-its-log, but the node is restarted while the databases in WAL mode are open. One loses its name to its
#   rival, and its log is copied into that. Both lose their commits. Breaks P7.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/old1" "$B/old2"
settle
must lab cut skarv
must mkdir "$S/new1" "$S/new2"
program logger
# In one pair the older database is in WAL mode, and in the other the newer. Its rival only holds a lock.
must does logger "
import sqlite3
connections = []
for folder, mode in (('old1', 'wal'), ('new1', 'delete'), ('old2', 'delete'), ('new2', 'wal')):
    db = sqlite3.connect(f'$S/{folder}/s.db', isolation_level=None)
    db.executescript(f'pragma journal_mode={mode}; pragma synchronous=full; create table t(v)')
    for _ in range(10): db.execute('insert into t values(?)', (folder,))
    if mode == 'delete': db.execute('begin'); db.execute('select * from t').fetchall()
    connections.append(db)"
must mv "$B/old1" "$B/new1"; must mv "$B/old2" "$B/new2"
sleep 3; must lab heal
must within 60 test ! -e "$S/old1" -a ! -e "$S/old2"
rows() { timeout 30 sqlite3 "$1" 'select count(*), count(distinct v) from t' 2>&1; }
for db in "$S"/new?/s.db; do
    [ "$(rows "$db")" = "10|1" ] || shows "a new connection to ${db#"$S"/} finds: $(rows "$db")"
done
for rival in 1 2; do must does logger "connections[$rival].close()"; done
sleep 3
must lab stop skarv; must lab start skarv
settle
for folder in old1 new1 old2 new2; do
    for db in "$B"/*/*.db; do [ "$(sqlite3 "$db" "select count(*) from t where v = '$folder'" 2>&1)" = 10 ] && continue 2; done
    shows "the commits of $folder/s.db are in no database"
done
holds
