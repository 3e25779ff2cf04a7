#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A first import brings a database's log, but not the database, which changed while it was read. The second brings the
#   newer database, and its next reader writes the old log over it. P7, P36.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
rows() { sql "$1" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1; }
must mkdir "$T/old"
must sql "$T/old" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"

# A pair that was parted by an interruption is completed, whichever came first.
for first in parts.db parts.db-wal; do for order in '' -r; do
    tar c -C "$T/old" $first | must on bergen-1 import - --to "$first$order" || exit
    printf '%s\n' parts.db{,-wal} | sort $order | tar c -C "$T/old" -T - | on bergen-1 import - --to "$first$order" ||
        shows "a database and its own log are not let together"
    [ "$(rows "$(mnt bergen-1)/$first$order")" = 1 ] || shows "a database has lost its own log"
done; done

tar c -C "$T/old" parts.db-wal | must on bergen-1 import - --to "$P" || exit
must sql "$T/old" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"
if ! on bergen-1 import "$T/old" --to "$P"; then
    must rm "$P/parts.db-wal"
    must on bergen-1 import "$T/old" --to "$P"
fi
[ "$(rows "$P")" = 21 ] || shows "the database has $(rows "$P") of its 21 rows"
holds
