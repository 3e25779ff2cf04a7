#!/bin/bash
# Harm: wrong answer
# Promise: P68 (other sites get a database always whole), P10, P52; "an fsync does not finish what another program is half-way through"
# Needs: plain use, with SQLite's default settings
# Story: A transaction changes more than SQLite's cache holds, so a part of it is written into the database before any commit. Somebody runs `sync ledger.db`.
#   The other site gets that half without its journal, and answers from it, though the transaction is then rolled back. Under load it also said "malformed". The control runs `cat` instead.
# Cause: `syncs_for_all` (crates/fs/src/open/finishing.rs) counts no unfinished writer if the file is a database, whoever syncs. With a journal it does not `stay_here`,
#   so `sync_through` (closing.rs) saves it as `Occasion::Sync`, which ends the hold.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
changed() { sqlite3 "$O/ledger.db" "select sum(n) from accounts" 2>&1; }
has_changed() { [ "$(changed)" != 0 ]; }
must sqlite3 "$B/ledger.db" "create table accounts as select 0 n, zeroblob(1000) notes from generate_series(1, 5000)"
settle
program writer
must does writer "import sqlite3; db = sqlite3.connect('$B/ledger.db'); db.execute('update accounts set n = 1')"
if control; then must cat "$B/ledger.db"; else must sync "$B/ledger.db"; fi
must save "$B/later" x
must within 60 cat "$O/later"
within 5 has_changed
seen=$(changed)
must does writer "db.rollback(); db.close()"

[ "$seen" = 0 ] || shows "oslo saw $seen of the 5000 rows changed, by a transaction that was never committed"
holds
