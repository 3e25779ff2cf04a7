#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: That of restore-leaves-out-log-that-was-copied-first, with 1.5 s between the two copies, as for any database of some size. The folder is deleted
#   by mistake, and restored. The log is left out, and its 20 commits are missing. P32.
# Cause: crates/node/src/restore/choice.rs, `has_gone_on`: the fix holds only while the two saves have one Lamport time,
#   though the log was there until the same `rm` took both.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
must mkdir "$T/laptop" "$P"
must sql "$T/laptop" "db.execute('create table parts(a)'); db.execute('insert into parts values(1)')"
must cp "$T/laptop/parts.db" "$P"
must sql "$T/laptop" "db.execute('pragma journal_mode=wal'); [db.execute('insert into parts values(2)') for _ in range(20)]; os._exit(0)"
sleep 3
if control; then must cp "$T"/laptop/parts.db{,-wal} "$P"; else must cp "$T"/laptop/parts.db-wal "$P"; sleep 1.5; must cp "$T"/laptop/parts.db "$P"; fi
sleep 3
must cmp "$T/laptop/parts.db-wal" "$P/parts.db-wal"
must rm -r "$P"; sleep 3
on bergen-1 restore "$P"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] || shows "after the restore the database has $rows of its 21 committed rows"
holds
