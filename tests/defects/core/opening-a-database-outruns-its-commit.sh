#!/bin/bash
# Harm: people get in
# Promise: P166 (opening up a file shares only its present content), P26
# Needs: plain use
# Story: A program deletes the secret row of a private database in WAL mode, vacuums and checkpoints it, so that no file has the secret any more. With its connection still open,
#   it runs `chmod 644`. The other site gets the mode before the commit, and another user there reads the secret. In the control the connection is closed first.
# Cause: crates/fs/src/attributes/opening_up.rs passes over databases, though one with a log `stays_here` until `share_commits` (sqlite/mod.rs) next runs.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
(umask 077 && sqlite3 "$B/crew.db" "pragma journal_mode=wal; create table crew(note); insert into crew values ('SECRET')" >/dev/null) || untried "no database"
settle
program reader
program writer
must does reader "import threading, time; seen = []
def look():
    ctypes.CDLL(None).setfsuid(7002)
    while not seen:
        try: seen.append(open('$O/crew.db', 'rb').read())
        except OSError: time.sleep(0.02)
looker = threading.Thread(target=look); looker.start()"
must does writer "import sqlite3; db = sqlite3.connect('$B/crew.db')
db.executescript('pragma secure_delete=on; delete from crew; vacuum; pragma wal_checkpoint(truncate)')
if '${CONTROL:-}': db.close()
os.chmod('$B/crew.db', 0o644)"
must does reader "looker.join(60); assert seen"
does reader "assert b'SECRET' not in seen[0]" >/dev/null || shows "another user at oslo has read the row that was deleted before the chmod"
holds
