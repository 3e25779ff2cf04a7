#!/bin/bash
# Harm: security
# Needs: a slow link
# Story: Root saves a clean revision in a private folder, deletes the old one, and gives the folder to Alice. The vessel keeps the old one until the
#   new has landed, and withholds it from her. She renamed it, which undid the delete, and could then read it at every site.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)/bid S=$(mnt skarv-1)/bid
must mkdir -m 700 "$B"
must save "$B/bid_v1.doc" "secret prices"
must on bergen-1 link skarv --wait '*_v2.doc'
settle
must dd if=/dev/urandom of="$B/bid_v2.doc" bs=300k count=1 conv=fsync
is_incoming() { on skarv-1 status | grep -q '^Incoming .* 1 file'; }
must within 90 is_incoming
must rm "$B/bid_v1.doc"
must chown 7001 "$B"
is_deleted() { on skarv-1 history "$S/bid_v1.doc" | grep -q deleted; }
must within 90 is_deleted
must within 90 as 7001 test -e "$S/bid_v1.doc"

as 7001 mv "$S/bid_v1.doc" "$S/mine"
must on bergen-1 link skarv --wait none
settle
as 7001 grep -r "secret prices" "$B" "$S" && shows "Alice reads what was deleted out of her reach"
holds
