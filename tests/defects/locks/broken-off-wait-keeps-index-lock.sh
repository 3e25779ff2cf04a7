#!/bin/bash
# Harm: a wait, until the program closes the file
# Needs: a program that locks as SQLite does, but waits for a lock on an index
# Story: A program waits for the write lock of an index that another node has, until a signal breaks the call off.
#   Its node must not go on counting that lock as the program's. It guards the fix of journal/bugs/first-query-of-a-log-takes-thirty-rounds.md.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
HERE=$(mnt bergen-1)/parts.db THERE=$(mnt bergen-2)/parts.db
for name in user waiter asker; do program $name; done
must does user "import sqlite3; db = sqlite3.connect('$THERE', isolation_level=None); db.executescript('pragma journal_mode = wal; create table parts (name)')"
must does waiter "import fcntl, signal; index, db = open('$HERE-shm', 'r+b'), open('$HERE', 'rb')
fcntl.lockf(db, fcntl.LOCK_SH, 510, 0x40000002)  # as SQLite does
def give_up(*_): raise TimeoutError
signal.signal(signal.SIGALRM, give_up); signal.alarm(2)
try: fcntl.lockf(index, fcntl.LOCK_EX, 1, 120); assert False
except TimeoutError: pass"
must does asker "import fcntl; index = open('$HERE-shm', 'r+b')"
must does user "db.close()"
within 10 does asker "fcntl.lockf(index, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 120)" || shows "a call that failed has kept its lock"
holds
