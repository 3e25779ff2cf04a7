#!/bin/bash
# How the archive beside this was made, with HAWSER as a build of a7fbd9a3. It is a record: never run it again.
# It plays the parts of ../55/make.sh and ../56/make.sh, and adds what level 5 stores.
# usage: make.sh DIR
# shellcheck source=../../defects/lib.sh
. "$(dirname "$0")/../../defects/lib.sh"
out=$T/kept
mkdir "$out"
B=$(mnt bergen-1) S=$(mnt skarv-1)
# shellcheck disable=SC2034
O=$(mnt oslo-1) H=$(mnt havsul-1) R=$(mnt terna-1)
# That release's `wait` fails once it has waited, if versions are missing, as the retired site's are.
waits() { on "$1" wait "${@:2}" >"$T/waited" 2>&1 || must grep -q 'is missing: lost/' "$T/waited"; }
parts() { sed -n "/^$2()/,/^$3/{/^$3/d; s/retire terna --yes/& --lose-history/; s/must on \([^ ]*\) wait /waits \1 /g; s/must on [^ ]* resolve/must on bergen-1 conflicts; &/; p}" "$(dirname "$0")/../$1/make.sh"; }
eval "$(parts 55 step folded_names)"
eval "$(parts 56 what_level_4_adds 'up <')"

what_level_5_adds() {
    must mkdir "$B"/{assembly,programs,renames,layer}
    must on bergen-1 unit "$B/assembly"
    for file in assembly/{index,part} programs/{given,rewritten} renames/{over,under,spelling} layer/coast.{shp,shx,dbf}; do
        must save "$B/$file" "first ${file##*/}"
    done
    must chown 7001:7001 "$B"/programs/*; settle
    must lab cut skarv
    must chmod 6755 "$B"/programs/*; must chown 7002:7002 "$S/programs/given"; must save "$S/programs/rewritten" "at sea"
    must mv "$B/renames/over" "$B/renames/under"; must save "$S/renames/under" "at sea"
    must save "$B/layer/coast.shp" ashore; must save "$S/layer/coast.dbf" "at sea"
    must save "$S/assembly/part" "at sea"; must save "$S/assembly/index" "at sea"
    must lab heal; settle
    must does editor "f = os.open('$O/renames/unfinished', os.O_WRONLY | os.O_CREAT, 0o644); os.write(f, b'half'); os.close(os.dup(f))"
    must lab kill oslo; must lab start oslo; settle
}

up < <(printf '[[site]]\nname = "%s"\n%b\n' bergen 'nodes = 3' oslo '' skarv '' havsul 'disk_mib = 400' terna '' lomvi 'nodes = 0\nspares = 1')
program editor
for part in history_that_is_forgotten ordinary_files conflicts what_level_4_adds what_level_5_adds a_crash_with_a_private_draft \
    a_full_disk_then_new_keys_and_a_rebuild a_site_is_retired_with_bytes_unsent a_takeover_and_a_handover bytes_are_late; do
    step "$part"; "$part"
done
must on bergen-1 backup create "$out/backup"
(cd "$B" && find . -type f -print0 | sort -z | xargs -0 md5sum) >"$1/shown/backup"
the_sites_part
for node in "$HAWSER_LAB"/nodes/*; do [ ! -e "$node/disk/data/identity" ] || must cp -a "$node/disk/data" "$out/${node##*/}"; done
tar -C "$out" --sparse --sort=name --hard-dereference -c . | zstd -19 --long=27 -T0 >"$1/fleet.tar.zst"
holds
