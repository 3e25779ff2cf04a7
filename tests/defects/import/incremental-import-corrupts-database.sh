#!/bin/bash
# Harm: lost data
# Promise: P87 (`import` puts no database beside a log that is not its own), P7, P36. It is a regression, from commit 96363430.
# Needs: an administrator's command
# Story: The old server is imported from a full archive of `tar --listed-incremental`. People add rows to a database in Hawser. A program on the old
#   server opens its own copy and commits a little, which changes only its -wal file. The next incremental archive has that log, and lists the database
#   as unchanged. The import puts the old server's log beside Hawser's newer database, and exits 0. SQLite then finds that corrupt.
#   With a second full archive (the control), the log is left out.
# Cause: crates/import/src/packer/mod.rs, `expect`, notes whatever the tree has under the name as the source's own (`originals.note`), with nothing to
#   compare it with. `mismatch` in waiting.rs trusts that note. So do `original`, for hard links, and `close_if_from_source`.
# Remedy: note only that the source has the name, so that it is no surplus, and not that it has those bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node

must mkdir "$T/old"
program app
must does app "import sqlite3
def work(path, rows):
    db = sqlite3.connect(path, isolation_level=None); db.execute('pragma journal_mode=wal')
    db.execute('create table if not exists part(name text unique, data blob)')
    db.execute('begin'); db.executemany('insert into part values(hex(randomblob(16)), randomblob(900))', [()] * rows); db.execute('commit')
    return db
work('$T/old/parts.db', 500).close()"
incremental=(--listed-incremental "$T/snapshot"); control && incremental=()
pack() { sleep 1.1; must tar cf "$T/old.tar" --format=pax "${incremental[@]}" -C "$T/old" .; }
pack
must "$HAWSER" import - --to old --data "$D" <"$T/old.tar"

must does app "work('$M/old/parts.db', 700).close(); left_running = work('$T/old/parts.db', 3)"
pack
"$HAWSER" import - --to old --data "$D" <"$T/old.tar"; status=$?

said=$(sqlite3 "$M/old/parts.db" 'select count(*) from part; pragma integrity_check' 2>&1 | head -n 3 | tr '\n' ' ')
[ "$said" = "1200 ok " ] && holds "the database is sound"
shows "the import exited with $status, and of the database with 1200 rows SQLite says: $said"
