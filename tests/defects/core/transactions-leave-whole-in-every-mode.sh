#!/bin/bash
# Harm: lost data
# Promise: P7, P68
# Needs: a node is killed
# Story: With each `journal_mode` that has a file, each `synchronous` and each `locking_mode`, a program commits, and then writes a part of a large transaction
#   into its database. Somebody runs `sync` on that, and the node is killed. Before and after, the other site has the commit and nothing more. The control runs `cat`.
# Cause: that `fsync` called the database whole, and saved it ahead of its journal (crates/fs/src/sqlite).
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1) ways=({delete,truncate,persist,wal}_{off,normal,full}_{normal,exclusive})
# It reads copies, since a lock would keep later versions out.
wrong_at() {
    local way said
    for way in "${ways[@]}"; do
        said=$(cp "$1/$way.db" "$T/read.db" && sqlite3 "$T/read.db" "select sum(n) from accounts; pragma integrity_check(1)" 2>&1 | xargs -d '\n')
        [ "$said" = "1 ok" ] || printf '%s: %s; ' "$way" "$said"
    done
}
are_right() { [ -z "$(wrong_at "$1")" ]; }
must sqlite3 "$T/first.db" "create table accounts as select 0 n, zeroblob(1000) notes from generate_series(1, 100)"
for way in "${ways[@]}"; do must cp "$T/first.db" "$B/$way.db"; done
program writer
for way in "${ways[@]}"; do
    must does writer "import sqlite3; $way = sqlite3.connect('$B/$way.db', isolation_level=None)
$way.executescript('pragma locking_mode={2}; pragma synchronous={1}; pragma journal_mode={0}'.format(*'$way'.split('_')))
$way.executescript('update accounts set n = 1 where rowid = 1; pragma cache_size=10; begin; update accounts set n = 2')"
done
within 60 are_right "$O" || shows "commits have not reached oslo: $(wrong_at "$O")"
if control; then must cat "$B"/*.db; else must sync "$B"/*.db; fi
must save "$B/later" x
must within 60 cat "$O/later"
sent=$(wrong_at "$O")
must lab kill bergen-1
kill -9 "${STARTED[@]}"
must lab start bergen-1
within 60 are_right "$B" || shows "after the crash bergen has $(wrong_at "$B")"
settle
sent+=$(wrong_at "$O")
[ -z "$sent" ] || shows "oslo was sent $sent"
holds
