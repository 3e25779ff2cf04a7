#!/bin/bash
# Harm: an empty file replaces a database. One crash makes that last.
# Promise: P10, P7; docs/semantics.md: "A `rename` first makes the file's staged writes durable."
# Needs: plain use
# Story: A job builds a new database as bulk loaders do, with `locking_mode=exclusive` and `synchronous=off`. It commits, and renames the file over the old
#   database before it closes. Other nodes find that empty. The job's node is killed, and it stays empty, with no copy. In the control it closes first.
# Cause: crates/fs/src/names/staged.rs, `save_staged` passes over any file whose `state.database` is set, and reports success.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must sqlite3 "$A/parts.db" 'create table old(n)'
program job
must does job "import sqlite3; db = sqlite3.connect('$A/next.db', isolation_level=None)
db.executescript('pragma locking_mode=exclusive; pragma synchronous=off; create table new(n)')"
control && must does job "db.close()"
must does job "os.rename('$A/next.db', '$A/parts.db')"
size=$(stat -c %s "$B/parts.db")
must lab kill bergen-3
must lab start bergen-3
tables=$(sqlite3 -cmd '.timeout 30000' "$B/parts.db" .tables) || untried "the database cannot be read"
[[ $size != 0 && $tables ]] || shows "after the rename the database has $size bytes, and after the crash its tables are '$tables'. Files: $(ls -m "$B")"
holds
