#!/bin/bash
# Harm: a restored database lacks confirmed transactions, and the restore exits 0.
# Promise: P32
# Needs: a full disk, SQLite in WAL mode
# Story: The disk fills just after a commit. A colleague deletes open databases, with their logs first or last, or with their folder. They are later restored.
#   A full disk would give up what their own author had deleted. In the control the disk has room.
# Cause: there was no room for a version with the log copied in, and the history never got a log.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 256\n')
A=$(mnt bergen-1) DISK=$HAWSER_LAB/nodes/bergen-1/disk
must mkdir "$A/folder"
must chmod 777 "$A" "$A/folder"
for name in first last folder/parts; do must sqlite3 "$A/$name" "pragma journal_mode=wal; create table t(x)"; done
settle
program app
app=$!
disown $app
must does app "import sqlite3, subprocess
databases = [sqlite3.connect(f'$A/{name}') for name in ('first', 'last', 'folder/parts')]
for db in databases: db.executescript('insert into t values(randomblob(200000))')
if not '${CONTROL:-}': disk = os.statvfs('$DISK'); subprocess.run(['fallocate', '-l', str(disk.f_bavail * disk.f_frsize - 65536), '$DISK/junk'])"
must as 1002 rm -rf "$A"/first{-wal,-shm,} "$A"/last{,-shm,-wal} "$A/folder"
kill -9 $app
must rm -f "$DISK/junk"
must within 60 save "$A/other" "there is room"
settle
for name in first last folder; do must on bergen-1 restore "$A/$name"; done
for name in first last folder/parts; do
    [ "$(sqlite3 "$A/$name" "select count(*) from t")" = 1 ] || shows "the row is gone ($name)"
done
holds
