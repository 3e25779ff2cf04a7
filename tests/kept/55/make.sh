#!/bin/bash
# How the archives beside this were made, with HAWSER as the release build of 7106f08. With that of ffea39cb it made the fleet of ../55-grown. It is a record: never run it again.
# usage: make.sh fleet|folded DIR
. "$(dirname "$0")/../../defects/lib.sh"
name=$1 out=$T/kept
mkdir "$out"
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1) H=$(mnt havsul-1) R=$(mnt terna-1)

step() { echo "$SECONDS s: $*"; }
noise() { must dd if=/dev/urandom of="$1" bs="$2" count=1 conv=fsync; }
is_incoming() { on "$1" status --json | grep -q '"incoming_bytes": [1-9]'; }
slow() { must lab reshape "$1" --rate-mbit 0.08 --round-trip-ms 20; }

history_that_is_forgotten() {
    must save "$B/forgotten" one; must save "$B/long-gone" gone; settle
    must save "$B/forgotten" two; must rm "$B/long-gone"; settle
    must on bergen-1 retention 10s --yes
    forget bergen oslo skarv havsul terna
    must on bergen-1 retention 36500d
    must rm "$B"/tick-*
}

ordinary_files() {
    must mkdir -p "$B"/{plain/deep/er,deleted/folder,conflicts/{a,b},settled,lost,unsent,strayed}
    must touch -d @981173106.5 "$B/plain/empty"
    must ln -s deep/er "$B/plain/link"; must mkfifo "$B/plain/pipe"
    must save "$B/plain/blåbær $(printf '\377')" "a name that is not UTF-8"
    must save "$B/plain/Makefile" upper; must save "$B/plain/makefile" lower
    seq 300000 >"$B/plain/many-chunks"
    must truncate -s 40M "$B/plain/sparse"; echo end >>"$B/plain/sparse"
    must save "$B/plain/attributes" attributes
    must sqlite3 "$B/plain/crew.db" "pragma journal_mode=wal; create table crew(name); insert into crew values('Ingrid')"
    must install -d -m 700 -o 7001 -g 7001 "$B/private"
    for file in private/{diary,deleted} deleted/{file,folder/file} conflicts/{hull.dwg,edited-and-deleted,moved-twice} \
        settled/{kept,kept-then-deleted,dismissed,equal} lost/{edited,displaced} unsent/{edited,deleted,moved,conflict,open} \
        strayed/hull.dwg plain/{versions,restored,renumbered}; do
        must save "$B/$file" "first ${file##*/}"
    done
    must chown 7001:7001 "$B"/private/*
    settle
    must setfattr -n user.small -v value "$O/plain/attributes"
    must setfattr -n user.large -v "$(seq -s, 2000)" "$O/plain/attributes"
    must chown 7001:7000 "$O/plain/attributes"; must setfacl -m u:7002:rw "$O/plain/attributes"
    must setfacl -d -m g:7000:rwx "$O/plain/deep"
    must save "$S/plain/versions" second; must save "$S/plain/restored" second
    must save "$S/private/diary" second; must rm "$S/private/deleted"
    must rm -r "$O/deleted/file" "$O/deleted/folder"
    must does editor "os.chdir('$B/plain'); open('renumbered').read()
with open('new', 'w') as file: file.write('successor')
os.rename('renumbered', 'revision-a'); os.rename('new', 'renumbered'); os.chdir('/')"
    settle
    must save "$O/plain/versions" third
    must does editor "os.chdir('$B/plain'); open('restored').read()
with open('new', 'w') as file: file.write('of another owner')
os.chown('new', 7002, 7000); os.rename('new', 'restored'); os.chdir('/')"
}

conflicts() {
    for site in oslo skarv havsul terna; do must lab cut "$site"; done
    for at in "$B" "$O" "$S" "$H" "$R"; do must save "$at/settled/equal" equal; must save "$at/conflicts/equal" equal; done
    for file in conflicts/{hull.dwg,same-name} settled/{kept,kept-then-deleted}; do
        must save "$B/$file" ashore; must save "$S/$file" "at sea"
    done
    for file in conflicts/edited-and-deleted settled/dismissed; do must rm "$B/$file"; must save "$S/$file" "at sea"; done
    must mv "$B/conflicts/moved-twice" "$B/conflicts/moved-ashore"; must mv "$S/conflicts/moved-twice" "$S/conflicts/moved-at-sea"
    must mv "$B/conflicts/a" "$B/conflicts/b/"; must mv "$S/conflicts/b" "$S/conflicts/a/"
    must save "$S/strayed/hull.dwg" "at sea"
    must mv "$B/strayed/hull.dwg" "$B/strayed/hull.previous"; sleep 6; must save "$B/strayed/hull.dwg" ashore
    must lab heal; settle
    must rm "$B/strayed/hull.previous"
    must save "$B/settled/equal" "saved over five"
    must on bergen-1 resolve "$B/settled/kept" --keep copy
    must rm "$B/settled/kept-then-deleted"?*
    must on bergen-1 resolve "$B/settled/dismissed" --dismiss
    must save "$B/strayed/deck.dwg" "first deck"
    settle
    must rm "$O/settled/kept-then-deleted"
    must lab cut skarv; must save "$S/strayed/deck.dwg" "deck at sea"
    must does editor "os.chdir('$B/strayed'); open('deck.dwg').read()
with open('new', 'w') as file: file.write('deck ashore')
os.rename('deck.dwg', 'deck.previous')"
    sleep 6
    must does editor "os.rename('new', 'deck.dwg'); os.chdir('/')"
    must lab heal; settle
    must save "$O/conflicts/moved-ashore" "saved after the move"
    must save "$O/conflicts/hull.dwg" "ashore again"
}

a_crash_with_a_private_draft() {
    must does editor "f = os.open('$O/private/draft', os.O_WRONLY | os.O_CREAT, 0o644); os.write(f, b'draft'); os.close(os.dup(f))"
    must lab restart oslo; settle
}

a_full_disk_then_new_keys_and_a_rebuild() {
    must lab cut havsul
    for round in 1 2; do
        for n in $(seq 100); do dd if=/dev/urandom of="$H/filler-$round-$n" bs=8M count=1 conv=fsync 2>/dev/null || break; done
        sleep 3; must rm "$H"/filler-*; sleep 5
    done
    must lab reshape havsul --rate-mbit 0.5; must lab heal; settle
    must lab wipe havsul; must lab reshape havsul
    must on bergen-1 site revoke havsul --yes
    must lab start havsul; settle
}

a_site_is_retired_with_bytes_unsent() {
    must lab cut terna
    noise "$R/lost/new" 100K; noise "$R/lost/edited" 100K
    noise "$R/lost/usurper" 100K; sleep 3
    must mv "$R/lost/usurper" "$R/lost/displaced"; sleep 3
    slow terna; must lab heal
    must within 60 is_incoming bergen-1; sleep 3
    must lab stop terna
    must on bergen-1 site retire terna --yes
    must on bergen-1 wait --timeout 80
}

a_takeover_and_a_handover() {
    cp "$(data bergen-1)/identity" "$T/identity"
    for site in skarv havsul; do must lab cut "$site"; done
    slow oslo; noise "$B/plain/was-missing" 100K
    must within 60 is_incoming oslo-1
    must lab cut bergen; must lab reshape oslo
    must within 90 on oslo-1 primary take-over --authority "$T/identity" --yes
    sleep 5; must lab heal
    must on oslo-1 wait --timeout 80
    must on oslo-1 primary hand-over bergen --yes --timeout 80
    sleep 3
    for site in bergen oslo skarv havsul; do must on "$site"-1 wait --timeout 80; done
}

# Skarv and Havsul have met at sea. Skarv has then gone on alone, and loses power with drafts open.
the_sites_part() {
    for site in bergen oslo; do must lab cut skarv "$site"; must lab cut havsul "$site"; done
    must save "$H/unsent/from-havsul" "relayed"; must within 60 grep relayed "$S/unsent/from-havsul"
    must lab cut skarv
    must save "$H/unsent/only-at-havsul" "only at havsul"
    must save "$B/unsent/conflict" ashore; must save "$O/unsent/from-oslo" "in the bundle"
    must save "$S/unsent/conflict" "at sea"; must save "$S/unsent/edited" "at sea"; seq 50000 | rev >"$S/unsent/new"
    must rm "$S/unsent/deleted"; must mv "$S/unsent/moved" "$S/plain/deep/"
    sleep 6; must on bergen-1 wait --site oslo --timeout 60; must on oslo-1 wait --site bergen --timeout 60
    must on bergen-1 bundle export "$out/bundle"
    must on skarv-1 bundle export "$out/bundle-from-skarv"
    must does editor "f = os.open('$H/unsent/open-at-a-stop', os.O_WRONLY | os.O_CREAT, 0o644); os.write(f, b'open'); os.close(os.dup(f))"
    for site in havsul oslo bergen; do must lab stop "$site"; done
    must does editor "import fcntl
f = os.open('$S/unsent/open', os.O_WRONLY); fcntl.lockf(f, fcntl.LOCK_EX); os.write(f, b'DRAFT'); os.fsync(f)
g = os.open('$S/unsent/draft', os.O_WRONLY | os.O_CREAT, 0o644); os.write(g, b'draft'); os.close(os.dup(g))
with open('$S/unsent/last', 'w') as file: file.write('the last save')"
    must lab kill skarv
    must on bergen-1 seed "$out/seed"
}

folded_names() {
    must on bergen-1 retention 36500d
    must mkdir "$B/Maße"
    for file in Straße.dwg Maße/GRÜẞE.txt Åse.txt İstanbul ΟΔΟΣ ﬁle Fuß; do must save "$B/$file" "$file"; done
    settle
    must save "$S/STRASSE.DWG" second; must rm "$S/fuss"; settle
    must lab cut skarv
    must save "$B/Masse.txt" ashore; must save "$S/Maße.txt" "at sea"
    must lab heal; settle
    # Enough rewriting of one large row that the store moves its rows from its journal into tables.
    must save "$B/churn" churn; must setfattr -n user.large -v "$(printf %060000d 0)" "$B/churn"
    for second in $(seq 350); do must touch -d "@$second" "$B/churn"; done
    must lab stop skarv
    beside "$HAWSER" lab exec skarv-1 "$HAWSER" serve --data "$(data skarv-1)" --mount "$S" --listen 10.42.2.1:7401 2>/dev/null
    sleep 8; must on skarv-1 wait --timeout 60; kill $!; wait $!
    must lab cut skarv; launch skarv-1; must within 30 test -e "$S/churn"
    must save "$B/Busse" ashore; must save "$S/Buße" "at sea"; must save "$S/masse/Größe" unsent; sleep 3
    kill $!; wait $!; must lab stop bergen
}

if [ "$name" = folded ]; then
    up < <(echo 'case_insensitive = true'; printf '[[site]]\nname = "%s"\n' bergen skarv)
    folded_names
else
    up < <(printf '[[site]]\nname = "%s"\n%b\n' bergen 'nodes = 3' oslo '' skarv '' havsul 'disk_mib = 400' terna '' lomvi 'nodes = 0\nspares = 1')
    program editor
    for part in history_that_is_forgotten ordinary_files conflicts a_crash_with_a_private_draft \
        a_full_disk_then_new_keys_and_a_rebuild a_site_is_retired_with_bytes_unsent a_takeover_and_a_handover the_sites_part; do
        step $part; $part
    done
fi
for node in "$HAWSER_LAB"/nodes/*; do [ ! -e "$node/disk/data/identity" ] || must cp -a "$node/disk/data" "$out/${node##*/}"; done
tar -C "$out" --sparse --sort=name --hard-dereference -c . | zstd -19 --long=27 -T0 >"$2/$name.tar.zst"
holds
