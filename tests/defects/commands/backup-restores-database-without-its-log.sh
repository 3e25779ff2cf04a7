#!/bin/bash
# Harm: wrong answer: a restored database lacks confirmed transactions, or has half of one
# Promise: P7; docs/backups.md: a backup has "every save that had returned", and "No file comes out wrong or in part".
# Needs: plain use
# Story: The nightly backup runs while two databases are in use. Later somebody asks for each by its path, as the manual shows for one file.
#   `backup restore` exits 0 and says nothing. The one in WAL mode has none of its 20 commits, and the other has half of a transaction that never committed.
#   `sync` stands for the 30 s after which writes become durable. In the control the whole folder is restored.
# Cause: crates/backup/src/extract.rs, `extract`, takes the one name, and not the `-wal` or `-journal` beside it. `site rescue` and `restore --at` bring those along.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
must mkdir "$M/db"
program app
must does app "import sqlite3; log, parts = (sqlite3.connect('$M/db/' + name, isolation_level=None) for name in ('log', 'parts'))
log.executescript('pragma journal_mode=wal; create table t(x); pragma wal_checkpoint(truncate);' + 'insert into t values(1);' * 20)
parts.executescript('create table t(x, y); begin;' + 'insert into t values(1, randomblob(2000));' * 500 + 'commit; pragma cache_size=5;')
parts.execute('begin'); parts.execute('update t set x = 0 where rowid < 250')"
must sync "$M/db/parts"
must "$HAWSER" backup create "$T/backups" --data "$D"
sums=
for name in log parts; do
    path=db/$name; ! control || path=db
    must "$HAWSER" backup restore "$T/backups" "$path" --to "$T/out-$name"
    sums+=" $(python3 -c "import sqlite3; print(*sqlite3.connect('$T/out-$name/db/$name').execute('select count(*) from t where x').fetchone())")"
done
[ "$sums" = " 20 500" ] || shows "both restores exited 0, and the databases have$sums of their 20 and 500 committed rows"
holds
