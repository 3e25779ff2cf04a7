#!/bin/bash
# Harm: refused save
# Promise: P6, P59
# Needs: plain use, one node
# Story: A program renames its own database to an archive, makes a new one, and carries rows over from a cursor on the old. That works on a local disk.
#   Here it fails with "disk I/O error", though no other program, node or site is involved. The control runs on the local disk.
# Cause: `lost_name` counts the program's own rename, and `refuse_if_outdated` then refuses the new database's journal to the whole process.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
place=$(mnt bergen-1)
control && place=$T
must sqlite3 "$place/jobs.db" "create table job(number); insert into job select value from generate_series(1, 10)"
said=$(python3 -c "import os, sqlite3
old = sqlite3.connect('$place/jobs.db'); old.execute('select * from job').fetchall()
os.rename('$place/jobs.db', '$place/archive.db')
new = sqlite3.connect('$place/jobs.db'); new.execute('create table job(number)')
new.executemany('insert into job values(?)', old.execute('select * from job')); new.commit()" 2>&1) || shows "${said##*$'\n'}"
holds
