#!/bin/bash
# Harm: lost data
# Needs: an old disk, and a cut link
# Story: A backup of an office's old server is started while it can reach no other site, and a program there commits to a database in WAL mode. The fleet
#   has since changed that database too. The old disk learns that it is superseded, and may then not copy the log into its database. So it delivers the
#   log by itself, which ends up beside the fleet's database.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "oslo"
spares = 1
TOML
B=$(mnt bergen-1) O=$(mnt oslo-1)
program office
must does office "import sqlite3; db = sqlite3.connect('$B/parts.db'); db.executescript('pragma journal_mode = wal; create table parts(name)'); db.close()"
settle
must lab stop oslo-1; must lab snapshot oslo-1 alone; must lab start oslo-1
must lab start oslo-2
must on oslo-2 node remove 10.42.2.1:7400
must on oslo-2 wait
must does office "db = sqlite3.connect('$B/parts.db'); db.executescript('insert into parts values(\"keel\")'); db.close()"
must lab roll-back oslo-1 alone
must lab cut oslo-1
launch oslo-1
must within 60 test -e "$O/parts.db"
# It commits until it is refused, so that some commits are only in the log.
beside python3 -c "
import sqlite3, time
db, count = sqlite3.connect('$O/parts.db', isolation_level=None), 0
db.execute('pragma synchronous = full')
try:
    while True:
        db.execute('insert into parts values(?)', [count := count + 1])
        print(count, flush=True)
        time.sleep(0.05)
except sqlite3.Error:
    pass" >"$T/committed"
writer=$!
must within 60 test -s "$T/committed"
must lab heal
must within 90 have_ended "$writer"
is_delivered() { on oslo-1 status | grep -q 'have been delivered'; }
within 90 is_delivered || shows "the old disk does not deliver: $(on oslo-1 status | grep ALARM)"
must on bergen-1 wait

cp -r "$B" "$T/tree"
rows=$(for db in "$T"/tree/*.db; do python3 -c "import sqlite3, sys; print(*(row[0] for row in sqlite3.connect(sys.argv[1]).execute('select * from parts')), sep='\n')" "$db"; done)
grep -qx keel <<<"$rows" || shows "the office's commit is in no database: $(ls "$B" | xargs)"
grep -qx "$(tail -n 1 "$T/committed")" <<<"$rows" || shows "the old disk's last commit is in no database: $(ls "$B" | xargs)"
holds
