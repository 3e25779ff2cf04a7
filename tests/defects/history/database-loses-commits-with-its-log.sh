#!/bin/bash
# Harm: a restored database lacks confirmed transactions, and the restore exits 0.
# Promise: P32, P86
# Needs: plain use, SQLite in WAL mode
# Story: A database's log is deleted while its program runs. The program is killed, and then the database is deleted too, on the same node or another.
#   It is restored. A third database is set back by hand instead, before the kill, and must stay so. In the control the program closes first.
# Cause: the log's commits were only in what other sites saw while the file was held. When the hold ended, the bytes without them became its last version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
rows() { cp "$1" "$T/look.db" && sqlite3 "$T/look.db" "select count(*) from t"; }
for way in here elsewhere set-back; do
    at=$A
    [ $way != elsewhere ] || at=$B
    must sqlite3 "$A/$way" "pragma journal_mode=wal; create table t(x)"
    must cp -p "$A/$way" "$T/before"
    program $way
    app=$!
    disown $app
    must does $way "import sqlite3; db = sqlite3.connect('$A/$way'); db.executescript('insert into t values(1)')"
    control && must does $way "db.close()"
    must rm -f "$at/$way-wal"
    [ $way != set-back ] || must cp -p "$T/before" "$A/$way"
    kill -9 $app
    must within 60 have_ended $app
    [ $way = set-back ] || must rm "$at/$way"
done
settle
for way in here elsewhere; do
    must on bergen-1 restore "$A/$way"
    [ "$(rows "$A/$way")" = 1 ] || shows "the row is gone ($way)"
done
[ "$(rows "$A/set-back")" = 0 ] || shows "the database that was set back has the row again"
holds
