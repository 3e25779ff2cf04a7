#!/bin/bash
# Harm: slow
# Needs: ordinary use
# Story: A program adds rows to a database with a rollback journal. Each commit takes sixteen rounds of the site log, one after another, and each
#   try of a program that finds the database busy takes one more. Where the disks are busy, one statement then takes over 10 s.
# Cause: each of SQLite's nine steps of locking is a round, and so is the release of a journal that has been unlinked.
. "$(dirname "$0")/../lib.sh"

HAWSER_LOG=info,hawser_site=trace sites bergen:3
program clerk
program rival
# A busy machine can add rounds, so the least of many tries counts. The node's own upkeep is left out.
COUNTING='import sqlite3
def rounds(work, most):
    counts = []
    with open(LOG) as log:
        while len(counts) < 100 and min(counts, default=most + 1) > most:
            log.read(); work()
            counts.append(sum("asking for a round" in line and "is_lock=false call=None" not in line for line in log))
    assert 0 < min(counts) <= most or most == min(counts), f"it takes {min(counts)} rounds, and needs {most}"
def connect(): return sqlite3.connect(TOP + "/parts.db", isolation_level=None, timeout=0)
def is_busy(db, statement):
    try: db.execute(statement).fetchall(); return False
    except sqlite3.OperationalError as error: assert "locked" in str(error), error; return True
def refused(db, statement): assert is_busy(db, statement), statement + " was not refused"'
must does clerk "LOG, TOP = '$(log bergen-1)', '$(mnt bergen-1)'; $COUNTING"
must does rival "LOG, TOP = '$(log bergen-2)', '$(mnt bergen-2)'; $COUNTING"
must does clerk "db = connect(); db.execute('create table parts (name)')"

said=$(does clerk "rounds(lambda: db.execute('insert into parts values (1)'), 11)") || shows "a commit: $said"
said=$(does clerk "rounds(lambda: db.execute('select * from parts').fetchall(), 2)") || shows "a query: $said"
said=$(does rival "rounds(lambda: connect().execute('select * from parts').fetchall(), 4)") || shows "a first query, with its reading of the schema: $said"
must does clerk "db.execute('begin exclusive')"
said=$(does rival "rounds(lambda: refused(connect(), 'select * from parts'), 0)") || shows "a refusal: $said"

# What saves those rounds must not keep anybody out who would have got in, nor the other way round.
must does clerk "db.execute('commit')"
said=$(does rival "db = connect(); db.execute('insert into parts values (2)'); db.execute('insert into parts values (3)')") || shows "after a commit: $said"
must does clerk "rows = db.execute('select * from parts'); rows.fetchone()"
said=$(does rival "refused(db, 'insert into parts values (4)'); assert not is_busy(db, 'select * from parts')") || shows "beside a query: $said"
must does clerk "db.execute('insert into parts values (5)')"
said=$(does rival "assert db.execute('select max(name) from parts').fetchall() == [(5,)]") || shows "after a commit inside a query: $said"
holds
