#!/bin/bash
# Harm: a restored database lacks confirmed transactions, and the restore exits 0.
# Promise: P32, P86
# Needs: plain use. It is a race, so there are many rounds.
# Story: A service that commits all the time is killed, and its log and database are deleted at once. The folder is restored.
#   In the control a second passes between the kill and the delete.
# Cause: not traced. Probably crates/fs/src/sqlite/removal.rs, `keep_commits`, neither copies nor waits while the dead program's lock is being given up.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)
for round in $(seq 20); do
    must mkdir "$B/$round"
    beside python3 -c 'import itertools, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("pragma journal_mode=wal; create table t(x)")
for n in itertools.count(1): db.execute("insert into t values(randomblob(5000))"); print(n, flush=True)' "$B/$round/db" >"$T/said.$round"
    must within 30 grep -qx 3 "$T/said.$round"
    disown $!
    kill -9 $!
    ! control || sleep 1
    must rm -f "$B/$round/db-wal" "$B/$round/db"
    must within 15 rm -rf "${B:?}/$round"
done
settle
for round in $(seq 20); do
    on bergen-1 restore "$B/$round" >/dev/null 2>&1 || continue
    rows=$(python3 -c 'import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute("select count(*) from t").fetchone())' "$B/$round/db" 2>/dev/null)
    confirmed=$(tail -n 1 "$T/said.$round")
    [ "${rows:-0}" -ge "$confirmed" ] || shows "round $round: ${rows:-0} of $confirmed commits are back"
done
holds
