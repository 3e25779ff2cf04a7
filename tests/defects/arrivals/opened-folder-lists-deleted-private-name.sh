#!/bin/bash
# Harm: security
# Story: Root saves a new revision in a private folder, deletes the old one, and opens the folder to all. The vessel keeps the old one until the new has landed.
#   Everybody there could list its name, which nobody ashore ever could.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)/bid S=$(mnt skarv-1)/bid
must mkdir -m 700 "$B"
must save "$B/bid_v1.doc" "secret prices"; must save "$B/notes" open
must on bergen-1 link skarv --wait '*_v2.doc'
settle
must dd if=/dev/urandom of="$B/bid_v2.doc" bs=300k count=1 conv=fsync
is_incoming() { on skarv-1 status | grep -q '^Incoming .* 1 file'; }
must within 90 is_incoming
must rm "$B/bid_v1.doc"
must chmod 755 "$B"
is_deleted() { on skarv-1 history "$S/bid_v1.doc" | grep -q deleted; }
must within 90 is_deleted
must within 90 as 7001 test -e "$S/notes"

[ "$(cd "$S" && echo *)" = "bid_v1.doc notes" ] || shows "root has lost the old revision before the new has landed"
[ "$(as 7001 ls "$S")" = notes ] || shows "Alice lists: $(as 7001 ls -m "$S")"
as 7001 grep bid_v1 "$S/../.hawser/status.txt" && shows "status.txt tells Alice the name"
must on bergen-1 link skarv --wait none; settle
[ "$(as 7001 ls -m "$S")" = "bid_v2.doc, notes" ] || shows "in the end Alice lists: $(as 7001 ls -m "$S")"
holds
