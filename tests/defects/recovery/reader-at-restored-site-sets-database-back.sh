#!/bin/bash
# Harm: wrong answer
# Needs: a backup of a busy site
# Story: A vessel's disk is copied while a database in WAL mode is open. Another row is added, and committed. The vessel is restored, and a program reads the
#   database at once, and closes it after the link is back. The backup's version then takes the name at every site, without that row. Breaks P9.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program clerk
must does clerk "import sqlite3, time; db = sqlite3.connect('$S/rows.db', isolation_level=None); db.executescript('pragma journal_mode=wal; create table rows (n)'); db.close()"
settle
must does clerk "db = sqlite3.connect('$S/rows.db', isolation_level=None); db.execute('insert into rows values (1)')"
must lab snapshot skarv backup
must does clerk "db.execute('insert into rows values (2)'); db.close()"
settle
must lab cut skarv
must lab roll-back skarv backup
beside lab start skarv
must does clerk "any(time.sleep(0.005) or os.path.exists('$S/rows.db') for _ in range(12000))"
control || must does clerk "db = sqlite3.connect('$S/rows.db'); db.execute('select n from rows').fetchall()"
must lab heal
must save "$B/hello" hello
must within 60 test -e "$S/hello"
must does clerk "db.close()"
settle
settle
rows=$(python3 -c "import sqlite3; print(*(n for n, in sqlite3.connect('$B/rows.db').execute('select n from rows')))")
[ "$rows" = "1 2" ] || shows "the office's database has the rows $rows"
holds
