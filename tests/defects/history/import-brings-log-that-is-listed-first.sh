#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: The newest copy of a project is imported, and then an older copy, to fill gaps. In that one the databases still have their logs. The import refuses
#   each database as different, but brings the log if the directory lists it first. The next reader copies it over the newer database, and destroys that. P7; P36.
#   HOW=tar gives an archive that has the logs first.
# Cause: crates/import/src/packer.rs: `differing` knows only the databases that came before their logs.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project names=$(echo parts{1..10}.db)
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1', isolation_level=None); $2"; }
must mkdir "$T/old" "$T/new"
for name in $names; do
    must sql "$T/old/$name" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
    must cp "$T/old/$name"{,-wal} "$T/new"
    must sql "$T/new/$name" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"
done
must on bergen-1 import "$T/new" --to "$P"
if control; then tar c --sort=name -C "$T/old" . | on bergen-1 import - --to "$P"
elif [ "${HOW:-}" = tar ]; then (cd "$T/old" && tar c ./*-wal ./*.db) | on bergen-1 import - --to "$P"
else on bergen-1 import "$T/old" --to "$P"
fi >/dev/null 2>&1
bad=0
for name in $names; do [ "$(sql "$P/$name" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)" = 21 ] || bad=$((bad + 1)); done
[ $bad = 0 ] || shows "$bad of 10 databases have lost committed rows"
holds
