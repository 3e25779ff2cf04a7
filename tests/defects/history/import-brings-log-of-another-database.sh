#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: That of import-again-undoes-database-commits, but the database has been deleted by mistake and restored meanwhile (HOW=copy: copied back; HOW=newer:
#   a newer copy of the project was imported first). With HOW=link the source is an archive of two snapshots that share their files by hard links. The
#   import leaves the database out, brings its old log, and the next reader copies that over 20 commits. P7; P36.
# Cause: crates/import/src/packer.rs: `is_stale_log` takes any file's first version for the source's own database, though the import refuses that as
#   different; and `Packer::copy` does not ask it at all.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project how=${HOW:-restore}
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
use() { must sql "$1" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"; sleep 3; }
import() { on bergen-1 import - --to "$P" <"$T/project.tar"; }
mkdir -p "$T/project/now"
must sql "$T/project/now" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
[ $how != link ] || cp -al "$T/project/now" "$T/project/before"
must tar cf "$T/project.tar" --sort=name -C "$T/project" .
if [ $how = newer ]; then use "$T/project/now"; must on bergen-1 import "$T/project" --to "$P"; else must import; use "$P/now"; fi
case $how in
    restore) must rm "$P/now/parts.db"; sleep 3; must on bergen-1 restore "$P/now/parts.db" ;;
    copy) must mv "$P/now/parts.db" "$T/"; sleep 3; must cp "$T/parts.db" "$P/now/" ;;
esac
sleep 3
control || import
rows=$(sql "$P/now" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] && holds
shows "after the second import the database has $rows of its 21 committed rows"
