#!/bin/bash
# Harm: whether a commit is refused depends on how long it takes
# Needs: a full disk
# Story: Two of a site's three disks are full. A transaction in WAL mode is open for over 2 s, so the node tries to save its log.
#   Its commit must be kept until there is room, as a quick one is, and only the next one refused. In the control it is quick.
# Cause: crates/fs/src/open/writing.rs refuses writes to a log whose save was refused, though no commit is waiting in it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
count() { sqlite3 -cmd '.timeout 60000' "$(mnt "$1")/parts" 'pragma integrity_check' 'select count(*) from t' 2>&1 | xargs; }
insert="db.execute('insert into t values (randomblob(1200000))')"
must sqlite3 "$(mnt bergen-1)/parts" 'pragma journal_mode = wal' 'create table t (v)'
program writer
must does writer "import sqlite3; db = sqlite3.connect('$(mnt bergen-1)/parts', timeout=60)"
must does writer "db.executescript('pragma synchronous = normal; pragma cache_size = 10; insert into t values (1)')"
for node in bergen-2 bergen-3; do cat /dev/zero >"$(data $node)/../filler" 2>/dev/null; done
must does writer "$insert"
control || must within 120 grep -q "latest commits wait for other sites" "$(log bergen-1)"
said=$(does writer "db.commit()") || shows "the first commit was refused: $said"
! does writer "$insert; db.commit()" || shows "a second commit was taken, though the first is not saved"
must does writer "db.close()"
for node in bergen-2 bergen-3; do must rm "$(data $node)/../filler"; done
has_both() { [ "$(count bergen-1)" = "ok 2" ]; }
has_both || shows "the writer's node reads: $(count bergen-1)"
holds
