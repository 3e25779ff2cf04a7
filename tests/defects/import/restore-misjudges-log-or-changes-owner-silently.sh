#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Three folders have a database that was saved after its log: by SQLite, just before the folder went; by a copy of another
#   database, whose user then removed the log; and by a copy of its own. Only the last log may come back. A user who restores
#   a colleague's file must be told that it is now his. P7, P32.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
sites bergen
M=$(mnt bergen-1)
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
fill="[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]"
must mkdir "$T/old"
must sql "$T/old" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
for folder in used replaced copied; do must on bergen-1 import "$T/old" --to $folder; done
must cp -a "$T/old" "$T/other"; must sql "$T/other" "$fill; db.close()"
must cp -a "$T/old" "$T/later"; must sql "$T/later" "db.execute('pragma wal_checkpoint(truncate)'); $fill; os._exit(0)"

must cp "$T"/later/parts.db-* "$M/copied"; must on bergen-1 wait
must cp "$T/later/parts.db" "$M/copied"
must cp "$T/other/parts.db" "$M/replaced"; settle
must rm "$M"/replaced/parts.db-*
must sql "$M/used" "import time; $fill; db.execute('pragma wal_checkpoint'); time.sleep(4); db.close()"
must rm -r "$M"/{used,replaced,copied}
for folder in used replaced copied; do
    on bergen-1 restore "$M/$folder"
    rows=$(sql "$M/$folder" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
    [ "$rows" = 21 ] || shows "the database that was $folder has $rows of its 21 rows"
done

must install -d -m 777 "$M/shared"
must install -m 666 -o 7001 /dev/null "$M/shared/notes"; must on bergen-1 wait
must rm "$M/shared/notes"
as 7002 "$HAWSER" restore "$M/shared/notes" | grep -q 'another owner.*shared/notes' || shows "the restore does not name the file that changed hands"
holds
