#!/bin/bash
# Harm: a site falls back to an older state of a database
# Promise: P9, P10
# Needs: a database that was copied in with its log, and a slow link
# Story: the vessel shows stores.db, with two commits in stores.db-wal. The office saves a large archive, and removes the database's folder. Until the archive has
#   landed, the vessel shows a sound database that lacks those commits. In the control the large file is not named like an archive.
# Cause: a fix of git-gc-takes-vessels-own-commits, which was undone. The next one must pass this too.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 50 }\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1) LARGE=voyage.zip
control && LARGE=voyage.mp4
# It asks a copy, so as to change nothing.
rows() { rm -rf "$T/copy" && cp -r "$S/voyage" "$T/copy" && sqlite3 "$T/copy/stores.db" 'select count(*) from parts'; }

must mkdir "$T/voyage"
must sqlite3 "$T/voyage/stores.db" 'pragma journal_mode = wal; create table parts(n); insert into parts values (1)'
must sqlite3 "$T/voyage/stores.db" '.dbconfig no_ckpt_on_close on' 'insert into parts values (2); insert into parts values (3)'
must cp -r "$T/voyage" "$B"
settle
[ "$(rows)" = 3 ] || untried "the vessel has $(rows) rows at first"
must dd if=/dev/urandom of="$B/$LARGE" bs=1M count=30 conv=fsync
must rm -r "$B/voyage"
within 30 test ! -e "$S/voyage/stores.db-wal" || holds "the log stays"
within 10 test ! -e "$S/voyage/stores.db" && holds "both have gone"
[ "$(rows)" = 3 ] || shows "the vessel's database had 3 rows, and now has $(rows)"
holds
