#!/bin/bash
# Harm: lost data
# Needs: a crash, and a file whose name ends in -shm beside a locked one
# Story: A logger takes `flock` on `hull`, appends to `hull-shm` (structural health monitoring: no database is involved), calls fsync, and gives the lock up 2 s later. It keeps
#   the log open. Later its node is killed. The whole file is gone, with its earlier content. Breaks P1, and index.rs's "A file that merely has such a name is saved like any other".
# Cause: crates/fs/src/sqlite/mod.rs, `role_of`, takes any lock on NAME for SQLite's. So `sync` keeps NAME-shm held, and save.rs, `writing`, gives it
#   `Fate::Dropped`, for which tree/src/local/hold.rs, `leave_unfinished`, deletes it.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
name=hull-shm
control && name=hull-shn
must save "$B/hull" model
must save "$B/$name" "old readings"
sleep 3
program logger
must does logger "import fcntl; lock = os.open('$B/hull', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)"
must does logger "file = os.open('$B/$name', os.O_WRONLY | os.O_APPEND); os.write(file, b'new readings\n'); os.fsync(file); import time; time.sleep(2); os.close(lock)"
sleep 3
must lab kill bergen
must lab start bergen
sleep 3
timeout 20 grep -rq "new readings" "$B" || shows "a synced write is gone: $(cd "$B"; grep -r . | xargs)"
holds
