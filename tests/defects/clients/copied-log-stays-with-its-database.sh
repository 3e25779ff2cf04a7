#!/bin/bash
# Harm: lost data
# Promise: P1, P10, P31
# Needs: plain use, and a cut
# Story: The vessel copies databases in with the log or hot journal of a killed program, while the office commits to each. They differ in journal mode,
#   in how they are copied, in who looks first, and in how the conflict is settled. Each side that is kept must have its own rows.
#   In the control the databases are recovered before they are copied.
# Cause: a log that was copied in stayed beside the name, whichever version had that.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
WAYS="delete truncate persist log-first renamed new both two-readers keep-original keep-copy keep-both"
mode() { case $1 in delete | truncate | persist) echo "pragma journal_mode=$1" ;; *) echo "pragma journal_mode=wal" ;; esac; }
TABLES="create table if not exists notes(text); create table if not exists filler(data)"
# crashed WAY WHO: makes $L/survey.db, which has the rows WHO-1 and WHO-2 only together with its log.
crashed() {
    L=$T/$1.$2
    must mkdir "$L"
    must sqlite3 "$L/survey.db" "$(mode "$1"); $TABLES; insert into notes values ('$2-1')"
    must python3 -c "import os, sqlite3
db = sqlite3.connect('$L/survey.db', isolation_level=None)
db.executescript('''$(mode "$1"); insert into notes values ('$2-2'); pragma cache_size=1;
    begin; update notes set text = 'undone'; insert into filler values (zeroblob(200000))''')
os._exit(0)"
    ! control || must sqlite3 "$L/survey.db" "select * from notes"
}
for way in $WAYS; do
    must mkdir "$B/$way"
    [ "$way" = new ] || must sqlite3 "$B/$way/survey.db" "$(mode "$way"); $TABLES"
done
settle
must lab cut skarv
for way in $WAYS; do
    case $way in
        both) crashed both office; must cp "$L"/* "$B/both" ;;
        *) must sqlite3 "$B/$way/survey.db" "$(mode "$way"); $TABLES; insert into notes values ('office-1'), ('office-2')" ;;
    esac
    crashed "$way" vessel
    case $way in
        log-first) must cp "$L"/survey.db-* "$L/survey.db" "$S/$way" ;;
        renamed) for file in "$L"/*; do must cp "$file" "$S/$way/.part"; must mv "$S/$way/.part" "$S/$way/${file##*/}"; done ;;
        *) must cp "$L"/* "$S/$way" ;;
    esac
done
must lab heal skarv
settle

rows() { sqlite3 -cmd ".timeout 30000" "$1" "select group_concat(text) from notes; pragma integrity_check" 2>&1 | xargs -d '\n'; }
sides() { for file in "$1"/survey*.db; do rows "$file"; done | sort | xargs -d '\n'; }
check() {
    local want="office-1,office-2 ok vessel-1,vessel-2 ok" got
    [ "$2" != keep-original ] || want="office-1,office-2 ok"
    [ "$2" != keep-copy ] || want="vessel-1,vessel-2 ok"
    got=$(sides "$1/$2")
    [ "$got" = "$want" ] || WRONG+="${1##*/}, $2: $got ($(ls -m "$1/$2")); "
}
WRONG=
must lab cut skarv
for way in $WAYS; do
    must on bergen-1 conflicts
    [[ $way != keep-* ]] || must on bergen-1 resolve --keep "${way#keep-}" "$B/$way/survey.db"
    rows "$B/$way/survey.db" >/dev/null
    check "$B" "$way"
done
for copy in "$S"/two-readers/survey?*.db; do rows "$copy" >/dev/null; done
check "$S" two-readers
must lab heal skarv
settle
for way in $WAYS; do check "$S" "$way"; check "$B" "$way"; done
[ -z "$WRONG" ] || shows "$WRONG"
holds
