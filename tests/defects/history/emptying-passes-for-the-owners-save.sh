#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Carol empties a drawing of Alice's with `: >`, writes over another and keeps it open, and commits to Alice's database. The history
#   says that Alice did all that. So her earlier versions count as her own to give up, and go when Carol has filled the disk.
# Cause: crates/fs/src/open/save.rs, `show_instead`, continued a save as the file's owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
disk_mib = 256
END
users
must writes "$alice" emptied 1; must writes "$alice" held 1
must as "$alice" sqlite3 "$B/all/parts.db" 'pragma journal_mode = wal; create table parts (name)'
must chmod 666 "$B/all/parts.db"; settle
versions() { on bergen-1 history "all/$1" --json | python3 -c 'import json, sys
for it in json.load(sys.stdin)["versions"]: print(it["saved"]["uid"], it["here"])'; }
is_replaced() { [ "$(versions "$1" | wc -l)" -gt "${count[$1]}" ]; }
declare -A count
for name in emptied held parts.db; do count[$name]=$(versions $name | wc -l); done

must as "$carol" sh -c ": >'$B/all/emptied'"
until_told="until [ -e '$T/told' ]; do sleep 0.2; done"
beside as "$carol" sh -c "exec 3>'$B/all/held'; echo locked >&3; $until_told"
beside as "$carol" sqlite3 "$B/all/parts.db" "insert into parts values ('locked')" ".shell $until_told"
must within 60 is_replaced parts.db
touch "$T/told"; wait "${STARTED[@]}"; settle

wrong=
for name in emptied held parts.db; do
    must is_replaced $name
    versions $name | head -n "-${count[$name]}" | grep -qv "^$carol " && wrong="$wrong $name"
done
fills "$carol"; writes "$alice" more 4
for name in emptied held; do
    versions $name | tail -n 1 | grep -q True || shows "Carol has cost Alice her version of $name; wrongly credited:$wrong"
done
[ -z "$wrong" ] || shows "the history does not name Carol for:$wrong"
holds
