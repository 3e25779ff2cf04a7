#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: Alice cleans some files in her closed folder, and moves them to a shared one. A vessel hears of that before it has the new bytes, so it withholds the old
#   versions. Bob there renames one to `.bak`, exchanges one with a new file, and settles a conflict in favour of a third. Each time the old bytes become a
#   new version, which nothing withholds, at every site and for good. docs/conflicts.md, "What was private stays private".
# Cause: only the superseded version remembers the barrier, and a backup or a repeated save is another version with the same mode.
# Remedy: bytes that go on as another version are closed to all but their owner, as `restore` does it.
. "$(dirname "$0")/../lib.sh"

# Such moves now wait for their bytes. So the last release shows them, and is upgraded before Bob does anything with them.
must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$T/last"
up --hawser "$T/last" <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 0.5, round_trip_ms = 50 }
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -o 7001 -g 7001 -m 700 "$B/closed"
must install -d -m 777 "$B/shared"
for file in renamed exchanged kept; do must as 7001 sh -c "umask 0; echo SECRET >'$B/closed/$file'"; done
settle
for file in renamed exchanged kept; do
    must as 7001 sh -c "head -c 20000000 /dev/urandom >'$B/closed/$file' && mv '$B/closed/$file' '$B/shared'"
done
within 60 test -e "$S/shared/renamed" -a -e "$S/shared/exchanged" -a -e "$S/shared/kept" || untried "the moves did not arrive"

# Bob's own file becomes a conflict copy of `kept`.
must lab cut skarv
must as 7002 sh -c "echo bob >'$S/shared/other'"
must lab heal
within 60 test -e "$B/shared/other" || untried "bob's file did not arrive"
must lab cut skarv
must as 7001 mv "$B/shared/kept" "$B/shared/rival"
within 20 on bergen-1 wait --site bergen --timeout 10 || untried "the rename was not committed"
must as 7002 mv "$S/shared/other" "$S/shared/rival"
must lab heal
within 60 sh -c "ls '$S/shared' | grep -q 'rival (conflict'" || untried "there is no conflict"
must lab cut skarv
for node in bergen-1 skarv-1; do must lab install $node "$(realpath "$HAWSER")"; must lab stop $node; must lab start $node; done
must within 60 test -d "$S/shared"
[ "$(cat "$S"/shared/{renamed,exchanged,rival} | grep -c SECRET)" = 3 ] || untried "the vessel does not show the old versions"
as 7002 grep -rs SECRET "$S/shared" && shows "they are not withheld"

control || {
    must as 7002 sh -c "cd '$S/shared' && mv renamed renamed.bak && echo new >renamed"
    must as 7002 /usr/bin/python3 -c 'import ctypes, os, sys
os.chdir(sys.argv[1]); open("new", "w").close()
sys.exit(ctypes.CDLL(None).renameat2(-100, b"new", -100, b"exchanged", 2))' "$S/shared"
    must as 7002 "$HAWSER" conflicts --data "$(data skarv-1)"
    must as 7002 "$HAWSER" resolve --data "$(data skarv-1)" "$S/shared/rival" --keep original
}
must lab reshape skarv --rate-mbit 500 --round-trip-ms 5 --loss-percent 0
must lab heal
settle
read=$(cd "$B/shared" && as 7002 grep -ls SECRET -- *)
[ -z "$read" ] || shows "bob reads what alice had taken out, in:" $read
holds
