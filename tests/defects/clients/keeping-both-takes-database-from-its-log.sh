#!/bin/bash
# Harm: lost data
# Promise: P1, P7, P31, P68
# Needs: plain use, and one cut to make the conflict
# Story: A program commits a row to the conflict copy of a database in WAL mode, and stays connected. The other site can read the row.
#   Somebody keeps both sides, and the program closes. The row is in no database at either site. In the control the program closes first.
# Cause: `KeepBoth` renames the copy without its log, and does not ask whether it is in use, as the other choices do.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must sqlite3 "$B/parts.db" "pragma journal_mode=wal; create table part(name, note); insert into part values('keel', '')"
settle
must lab cut skarv
must sqlite3 "$B/parts.db" "insert into part values('office', '')"
must sqlite3 "$S/parts.db" "insert into part select 'vessel', hex(randomblob(500)) from generate_series(1, 100)"
must lab heal skarv
settle
program viewer
has_row() {
    local file
    for file in "$1"/parts*.db; do sqlite3 "$file" "select name from part"; done | grep -q rudder
}
must does viewer "import glob, sqlite3; db = sqlite3.connect(glob.glob('$B/parts (*.db')[0], isolation_level=None)
db.execute('insert into part values(?, 0)', ['rudder'])"
must within 30 has_row "$S"
control && must does viewer "db.close()"
on bergen-1 resolve "$B/parts.db" --keep both
must does viewer "db.close()"
settle
for tree in "$B" "$S"; do has_row "$tree" || shows "a commit that both sites had is in no database: $(ls -m "$tree")"; done
holds
