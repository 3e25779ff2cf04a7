#!/bin/bash
# Harm: slow
# Needs: one fault
# Story: A node is added to a site with over a gigabyte, and is killed while it copies. It should copy its neighbour's packs in their order,
#   go on from where it was, and have every byte once, before it votes.
# Cause: crates/site/src/bytes/fill.rs fetched file by file, which costs the neighbour a look at its index and a seek for each blob.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "skarv"
spares = 1
disk_mib = 3072
END
must dd if=/dev/urandom of="$(mnt skarv-1)/survey.dat" bs=1M count=1100 iflag=fullblock conv=fsync
sum=$(cksum <"$(mnt skarv-1)/survey.dat") bookmark=$(data skarv-2)/content/bookmarks/fill
has_joined() { [ "$(on skarv-1 node list | grep -cE 'leader|follower')" = 2 ]; }

beside eval 'lab start skarv-2 >/dev/null 2>&1'
for turn in $(seq 20000); do
    if [ -e "$bookmark" ] || { [ $((turn % 200)) = 0 ] && has_joined; }; then break; fi
    sleep 0.01
done
must lab kill skarv-2
grep -q "copying a neighbour's packs" "$(log skarv-2)" || shows "it did not copy whole packs"
[ -e "$bookmark" ] && expected=resumed=true || expected=resumed=false
beside eval 'lab start skarv-2 >/dev/null 2>&1'
within 60 grep -q "$expected" "$(log skarv-2)" || shows "it did not go on from where it was"
within 300 has_joined || shows "it has not joined"

mib=$(du -sm --apparent-size "$(data skarv-2)/content/packs" | cut -f1)
if [ "$mib" -lt 1100 ] || [ "$mib" -gt 1110 ]; then shows "its packs have $mib MiB"; fi
must on skarv-1 verify
[ "$(grep -c "no damage" "$T/must.out")" = 2 ] || shows "$(cat "$T/must.out")"
[ "$(cksum <"$(mnt skarv-2)/survey.dat")" = "$sum" ] || shows "the file differs"
holds "$expected"
