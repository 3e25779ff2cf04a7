#!/bin/bash
# Harm: wrong answer
# Promise: network.md (files under a `--wait` rule wait "unless somebody runs `hawser fetch` on them").
# Needs: plain use, and a rule on the link
# Story: A folder waits for an unmetered link. The office copies a new database with its write-ahead log over the one there. Aboard, `hawser fetch survey.db`
#   succeeds, but the file still has the old bytes, and keeps them until the vessel is in port. In the control there is no log.
# Cause: a fix of copied-database-lands-before-its-journal, which was undone. The next one must pass this too.
# Remedy: fetch what a file waits for along with it.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/scans"
must python3 -c "import sqlite3; sqlite3.connect('$T/survey.db').execute('create table soundings(data)')"
must cp "$T/survey.db" "$B/scans"
settle
must on bergen-1 link skarv --wait "$B/scans"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.execute('insert into soundings values(randomblob(200000))'); db.execute('pragma journal_mode=wal')
db.execute('insert into soundings values(randomblob(200000))')
os._exit(0)"
control || must cp "$T/survey.db-wal" "$B/scans"
must cp "$T/survey.db" "$B/scans"
sleep 3; must mkdir "$B/end"; must within 30 test -d "$S/end"
said=$(ON_S=30 on skarv-1 fetch "$S/scans/survey.db" 2>&1) || shows "the fetch fails or hangs: $said"
within 10 cmp "$T/survey.db" "$S/scans/survey.db" || shows "10 s after the fetch succeeded, the vessel shows the old database. It said: $said"
holds
