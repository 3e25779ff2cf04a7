#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: Somebody runs `hawser restore parts.db --version ID` while a program at that site is in a transaction and has the write lock. The restore succeeds, the
#   program's commit succeeds, and the database is malformed. With MODE=wal an idle connection is enough, and its next confirmed commit is lost.
#   P7; docs/promises.md, "Nothing is swapped under a lock".
# Cause: crates/node/src/restore/mod.rs, `replace`: refuses only a file with unsaved or held writes, and leaves `Plan::unlocked` empty, which `import` fills.
. "$(dirname "$0")/../lib.sh"

sites bergen
F=$(mnt bergen-1)/parts.db mode=${MODE:-delete}
sql() { timeout 30 python3 -c "import sqlite3; db = sqlite3.connect('$F', isolation_level=None); $1" 2>&1 | tail -n 1; }
sql "db.execute('pragma journal_mode=$mode'); db.execute('create table parts(a)'); db.close()"; sleep 3
old=$(on bergen-1 history "$F" | awk 'NR == 2 { print $1 }')
sql "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"; sleep 3
restore() { on bergen-1 restore "$F" --version "$old" || holds "the restore was refused"; }
control && restore
program app
must does app "import sqlite3; db = sqlite3.connect('$F', isolation_level=None); db.execute('insert into parts values(1)')"
[ $mode = wal ] || must does app "db.execute('begin immediate'); db.execute('insert into parts values(2)')"
control || restore
does app "db.execute('insert into parts values(3)'); db.commit(); db.close()" || holds "the commit was refused"
said=$(sql "print(db.execute('pragma integrity_check').fetchone()[0], db.execute('select count(*) from parts where a = 3').fetchone()[0])")
[ "$said" = "ok 1" ] && holds
shows "the restore and the later commit both succeeded; the database's check and the count of that row give: $said"
