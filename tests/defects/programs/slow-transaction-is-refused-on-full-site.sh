#!/bin/bash
# Harm: whether a commit is refused depends on how long it takes
# Needs: a full disk
# Story: Two of a site's three disks are full. A transaction in WAL mode is open for over 2 s, so the node tries to save its log.
#   It is larger than the node's grant, so it must be refused, as a quick one is, and nothing of it may show. In the control it is quick.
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
control && pause=0 || pause=3
for try in first second; do
    said=$(does writer "import time; $insert; time.sleep($pause); db.commit()") && shows "the $try commit was taken, though it cannot be saved"
    [[ $said == *"disk is full"* ]] || shows "the $try commit was refused, but not for lack of room: $said"
done
must does writer "db.close()"
for node in bergen-2 bergen-3; do must rm "$(data $node)/../filler"; done
[ "$(count bergen-1)" = "ok 1" ] || shows "the writer's node reads: $(count bergen-1)"
holds
