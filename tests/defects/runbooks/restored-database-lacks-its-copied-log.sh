#!/bin/bash
# Harm: wrong answer
# Promise: P86, P32
# Needs: plain use
# Story: Two databases are copied in, one with its write-ahead log and one with the journal of a killed program. Somebody deletes all four files, and then
#   restores each database by its name. The command exits with 0 and names no log. One database lacks a commit, and the other shows half a transaction
#   that was never committed. `backup restore` of such a database brings its log. In the control the folder is restored.
# Cause: `own_log` (node/src/restore/choice.rs) takes only a log that SQLite has written in the tree, although a copied log's note names its version too.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$T/laptop" "$B/survey"
for mode in wal delete; do
    must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/laptop/$mode.db', isolation_level=None)
db.executescript('''create table notes(text); create table filler(data); insert into notes values ('monday'); pragma journal_mode=$mode;
    insert into notes values ('tuesday'); pragma cache_size=1; begin; update notes set text = 'undone'; insert into filler values (zeroblob(200000))''')
os._exit(0)"
done
must cp "$T"/laptop/{wal.db,wal.db-wal,delete.db,delete.db-journal} "$B/survey"
settle
must rm "$B"/survey/*
settle

wrong=
if control; then must on bergen-1 restore "$B/survey" --since 1h; fi
for name in wal.db delete.db; do
    control || ! refused "$name-(wal|journal)" on bergen-1 restore "$B/survey/$name" || continue
    rows=$(sqlite3 "$B/survey/$name" "select group_concat(text) from notes" 2>&1)
    [ "$rows" = monday,tuesday ] || wrong+="$name has $rows; "
done
[ -z "$wrong" ] || shows "$wrong"
holds
