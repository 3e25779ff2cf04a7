#!/bin/bash
# Harm: wrong answer. A restored database lacks committed transactions, and the command exits 0.
# Promise: P7; docs/backups.md: "A database that you ask for by its path comes with its log or journal".
# Needs: a fleet that ignores case
# Story: What is left of backup-restores-database-without-its-log. Somebody asks for `Parts.db` as `parts.db`, which is the same name in this fleet.
#   It comes out as `parts.db`, beside `Parts.db-wal`, so SQLite on the local disk finds no log and none of the 20 commits. In the control it is spelt as in the tree.
# Cause: `Backup::extract` names the file as it was typed, and its companions as the tree spells them.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

D=$T/data M=$T/mnt
must "$HAWSER" init --data "$D" --site one --listen "127.0.0.1:$(free_port)" --case-insensitive
must start_lone_node
program app
must does app "import sqlite3; db = sqlite3.connect('$M/Parts.db', isolation_level=None)
db.executescript('pragma journal_mode=wal; create table t(x); pragma wal_checkpoint(truncate);' + 'insert into t values(1);' * 20)"
must "$HAWSER" backup create "$T/backups" --data "$D"
name=parts.db; ! control || name=Parts.db
must "$HAWSER" backup restore "$T/backups" $name --to "$T/out"
names=$(cd "$T/out" && echo *)
rows=$(python3 -c "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute('select count(*) from t').fetchone())" "$T"/out/?arts.db)
[ "$rows" = 20 ] || shows "the restore exited 0 and made $names, with $rows of 20 committed rows"
holds
