#!/bin/bash
# Harm: wrong answer
# Promise: P36, P138 and P141 ("People may go on working in the source"). A variant of import-pairs-live-database-with-later-log that its fix misses.
# Needs: an administrator's command
# Story: While the import reads a large model, a program on the old server begins a transaction in a database in the same folder, in SQLite's default
#   journal mode. It changes more than SQLite's cache of 2 MB, and waits for its user. The import then takes the half-changed database without its
#   -journal file, and exits 0 with nothing left out. The program rolls back. The tree has a part of a transaction that was never committed.
#   If the transaction begins before the import (the control), the journal comes too. `import --mirror` has the same fault.
# Cause: crates/import/src/directory.rs, `list`: the groups are made from the names that the directory had when it was listed, which can be hours before.
# Remedy: look for a file's -journal and -wal when the file is reached, and again at its end.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

# Names that the directory lists in the order model, database.
must mkdir "$T/old"
DB=$(python3 - "$T/old" <<'PY'
import os, sys
os.chdir(sys.argv[1])
for number in range(200):
    names = [f"model{number}.bin", f"parts{number}.db"]
    for name in names[:: 1 if number % 2 else -1]: open(name, "w").close()
    if os.listdir() == names: os.truncate(names[0], 6 << 30); print(names[1]); break
    for name in names: os.remove(name)
PY
)
[ -n "$DB" ] || untried "found no names in that order"
program app
must does app "import sqlite3; db = sqlite3.connect('$T/old/$DB'); db.execute('create table part(price, data)')
db.executemany('insert into part values(1, randomblob(900))', [()] * 5000); db.commit()"
begin() { must does app "db.execute('update part set price = 2')"; }

init_lone_node; must start_lone_node
reads_model() { find "/proc/$NODE_PID/fd" -lname '*model*' 2>/dev/null | grep -q .; }
control && begin
beside timeout 100 "$HAWSER" import "$T/old" --to archive --data "$D"; IMPORT=$!
within 30 reads_model || untried "the import did not reach the model"
control || begin
reads_model || untried "the import was too quick"
wait $IMPORT; status=$?
must does app "db.rollback()"
[ $status != 1 ] || holds "the import says that it fell short"
[ $status = 0 ] || untried "the import ended with $status"

changed=$(sqlite3 "$M/archive/$DB" 'select count(*) from part where price = 2' 2>&1)
[ "$changed" = 0 ] && holds "the database has only what was committed"
shows "the import exited 0, and $changed of 5000 rows have a price that was never committed"
