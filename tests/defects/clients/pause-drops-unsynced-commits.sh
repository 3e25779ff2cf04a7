#!/bin/bash
# Harm: lost data
# Promise: P7
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: As pause-drops-exclusive-commits, with `synchronous=off`: in three journal modes, after a checkpoint, and after a transaction
#   that has written pages twice. The control has `synchronous=full`.
# Cause: crates/fs/src/sqlite/unsynced.rs heard of a commit only by an unlock.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2) setting=off ways=${WAYS:-delete persist wal wal-restarted wal-spilled}
control && setting=full
must save "$A/witness" x
program writer
must does writer "import fcntl, sqlite3; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)
databases = {way: sqlite3.connect(f'$A/{way}.db', isolation_level=None) for way in '$ways'.split()}
for way, db in databases.items():
    db.executescript('pragma locking_mode=exclusive; pragma journal_mode=' + way.split('-')[0])
    db.executescript('create table parts(n, drawing); pragma synchronous=$setting')
    db.execute('insert into parts values ' + ','.join(['(0, randomblob(3000))'] * 60))
    if 'restarted' in way: db.execute('pragma wal_checkpoint').fetchall()
    if 'spilled' in way: db.executescript('pragma cache_size=5; begin; update parts set n = 7; update parts set n = 0')
    db.execute('update parts set n = 1 where rowid = 1')
    db.commit()"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
does writer "[db.close() for db in databases.values()]; witness.close()"

wrong=
for way in $ways; do
    said=$(sqlite3 -cmd ".timeout 30000" "$B/$way.db" "select count(*), sum(n) from parts; pragma integrity_check" 2>&1)
    [ "$said" = $'60|1\nok' ] || wrong+=" $way: ${said%%$'\n'*};"
done
[ -z "$wrong" ] || shows "commits are gone:$wrong"
holds
