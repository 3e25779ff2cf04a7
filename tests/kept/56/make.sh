#!/bin/bash
# How the archive beside this was made, with HAWSER as a build of 0ec16ca0. It is a record: never run it again.
# It plays the parts of ../55/make.sh, and adds what level 4 and that release store.
# The lists in shown/ leave out one superseded version of git's config, whose bytes never left bergen.
# usage: make.sh DIR
# shellcheck source=../../defects/lib.sh
. "$(dirname "$0")/../../defects/lib.sh"
out=$T/kept
mkdir "$out"
B=$(mnt bergen-1) S=$(mnt skarv-1)
# shellcheck disable=SC2034
O=$(mnt oslo-1) H=$(mnt havsul-1) R=$(mnt terna-1)
# That release retires an absent site only when told to give its history up.
eval "$(sed -n '/^step()/,/^folded_names/{/^folded_names/d; s/retire terna --yes/& --lose-history/; p}' "$(dirname "$0")/../55/make.sh")"

what_level_4_adds() {
    must mkdir "$B"/{values,unread,late,databases} "$T/server"
    for file in values/plan unread/{overwritten,deleted} late/{replaced,packed,renamed}; do must save "$B/$file" "first ${file##*/}"; done
    must git -C "$B/late" init -q repository
    must git -C "$B/late/repository" -c user.name=Kari -c user.email=kari@example.com commit -q --allow-empty -m first
    must save "$T/server/mirrored" "from the old server"
    must on bergen-1 import "$T/server" --to mirror --mirror
    settle
    must lab cut skarv
    must setfattr -n user.note -v ashore "$B/values/plan"; must setfattr -n user.note -v "at sea" "$S/values/plan"
    must setfacl -m u:7002:rw "$B/values/plan"; must chmod o-r "$S/values/plan"
    must save "$S/unread/overwritten" "at sea"; must save "$S/unread/deleted" "at sea"
    must does editor "import shutil, sqlite3
db = sqlite3.connect('$T/stores.db'); db.executescript('pragma journal_mode=wal; create table parts(name); insert into parts values(1)')
for end in '', '-wal': shutil.copy('$T/stores.db' + end, '$S/databases')"
    must lab heal; settle
    must save "$B/unread/overwritten" ashore; must rm "$B/unread/deleted"
    settle
}

# Havsul hears of these changes, and never gets their bytes.
bytes_are_late() {
    slow havsul
    for file in new large; do noise "$T/$file" 300K; done
    must cp "$T/new" "$B/late/new"; sleep 3; must mv "$B/late/new" "$B/late/replaced"
    must cp "$T/large" "$B/late/packed"; sleep 3; must gzip "$B/late/packed"
    noise "$B/late/renamed" 300K; sleep 3; must mv "$B/late/renamed" "$B/late/renamed-later"
    sleep 12; must is_incoming havsul-1
    must lab cut havsul bergen; must lab cut havsul oslo
    for site in oslo skarv; do must on "$site-1" wait --site bergen --timeout 60; done
}

up < <(printf '[[site]]\nname = "%s"\n%b\n' bergen 'nodes = 3' oslo '' skarv '' havsul 'disk_mib = 400' terna '' lomvi 'nodes = 0\nspares = 1')
program editor
for part in history_that_is_forgotten ordinary_files conflicts what_level_4_adds a_crash_with_a_private_draft \
    a_full_disk_then_new_keys_and_a_rebuild a_site_is_retired_with_bytes_unsent a_takeover_and_a_handover bytes_are_late; do
    step "$part"; "$part"
done
must on bergen-1 backup create "$out/backup"
(cd "$B" && find . -type f -print0 | sort -z | xargs -0 md5sum) >"$1/shown/backup"
the_sites_part
for node in "$HAWSER_LAB"/nodes/*; do [ ! -e "$node/disk/data/identity" ] || must cp -a "$node/disk/data" "$out/${node##*/}"; done
tar -C "$out" --sparse --sort=name --hard-dereference -c . | zstd -19 --long=27 -T0 >"$1/fleet.tar.zst"
holds
