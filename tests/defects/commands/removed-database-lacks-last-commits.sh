#!/bin/bash
# Harm: confirmed transactions are lost.
# Promise: P32
# Needs: plain use, SQLite in WAL mode
# Story: Just after a commit, an open database is deleted: on another node, with its log first, or after its program was killed.
#   It is then restored. In the control the program has closed it.
# Cause: the commit was only in the log, which never reaches the history.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
program app
app=$!
for way in elsewhere log-first killed; do
    must does app "import sqlite3; db = sqlite3.connect('$A/$way'); db.executescript('pragma journal_mode=wal; create table t(x)'); db.close()"
done
settle
for way in elsewhere log-first killed; do
    must does app "db = sqlite3.connect('$A/$way'); db.executescript('pragma synchronous=full; insert into t values(1)')"
    control && must does app "db.close()"
    case $way in
        elsewhere) must rm -f "$B/$way"{,-shm,-wal} ;;
        log-first) must rm -f "$A/$way"{-shm,-wal,} ;;
        killed) kill -9 "$app"; must rm -f "$A/$way"{,-shm,-wal} ;;
    esac
done
settle
for way in elsewhere log-first killed; do
    must on bergen-1 restore "$A/$way"
    must cp "$A/$way" "$T/$way.db"
    python3 -c "import sqlite3; assert sqlite3.connect('$T/$way.db').execute('select * from t').fetchall()" || shows "the row is gone ($way)"
done
holds
