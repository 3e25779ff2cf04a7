#!/bin/bash
# Harm: corruption, if it showed
# Needs: ordinary use
# Story: A node keeps the locks of SQLite's transactions on an index to itself. They must still keep out that node's other programs, be they SQLite's or not,
#   and end with their program. It guards the fix of journal/bugs/first-query-of-a-log-takes-thirty-rounds.md.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
DB=$(mnt bergen-1)/parts.db
must sqlite3 "$DB" 'pragma journal_mode = wal' 'create table parts (name)'
for name in writer rival; do
    program $name
    must does $name "import fcntl, sqlite3; db = sqlite3.connect('$DB', timeout=0, isolation_level=None); db.execute('select * from parts').fetchall()"
    [ $name = rival ] || writer=$!
done
program stranger
must does stranger "import fcntl, struct; index = open('$DB-shm', 'r+b')"
# is_busy PROGRAM CODE ERROR
is_busy() { does "$1" "$2" | grep -q "$3"; }
take_write_byte='fcntl.lockf(index, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 120)'

must does writer "db.execute('begin immediate'); db.execute('insert into parts values (1)')"
is_busy rival "db.execute('begin immediate')" 'database is locked' || shows "two connections write at once"
is_busy stranger "$take_write_byte" BlockingIOError || shows "another program gets the write lock"
does stranger "asked = struct.pack('hhqqi', fcntl.F_RDLCK, 0, 120, 1, 0)
assert struct.unpack('hhqqi', fcntl.fcntl(index, fcntl.F_GETLK, asked))[0] == fcntl.F_WRLCK" || shows "F_GETLK does not show the write lock"
must does writer "db.execute('commit')"

does stranger "$take_write_byte" || shows "the write lock outlasts its commit"
is_busy rival "db.execute('begin immediate')" 'database is locked' || shows "a connection writes under another program's lock"
must does stranger "fcntl.lockf(index, fcntl.LOCK_UN, 1, 120)"

must does rival "db.execute('begin'); db.execute('select * from parts').fetchall()"
must does writer "db.execute('insert into parts values (2)')"
does writer "assert db.execute('pragma wal_checkpoint(truncate)').fetchone()[0] == 1" || shows "a log is emptied beneath a reader"
must does rival "db.execute('commit')"

must does writer "db.execute('begin immediate'); db.execute('insert into parts values (3)')"
beside does stranger "fcntl.lockf(index, fcntl.LOCK_EX, 1, 120); index.close()"
waiter=$!
kill -KILL "$writer"
wait "$waiter" || shows "the write lock outlasts its program"
does rival "db.execute('insert into parts values (4)'); db.close()" || shows "the last connection cannot write"
rows=$(sqlite3 -cmd '.timeout 60000' "$(mnt bergen-2)/parts.db" 'select group_concat(name) from parts')
[ "$rows" = 1,2,4 ] || shows "another node finds the rows $rows"
holds
