#!/bin/bash
# Harm: lost data
# Promise: P1, P7, P10, P31
# Needs: plain use, and a cut
# Story: The vessel copies or imports databases with the log of a killed program, while the office commits to each. Before SQLite has opened either side,
#   the folders are copied out, restored from a backup, or tidied by hand. Each side that is left must have its own rows, wherever it is read.
#   One conflict is settled while the vessel, cut off again, queries the other side. In the control the databases are recovered before they are copied.
# Cause: a log stayed beside the name until SQLite came, and was known only while its conflict copy was shown.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
WAYS="untouched imported alone moved removed half-removed original-removed chosen"
must mkdir "$T/laptop"
must sqlite3 "$T/laptop/survey.db" "pragma journal_mode=wal; create table notes(text)"
for way in $WAYS; do
    must mkdir "$B/$way"
    [ "$way" = imported ] || must cp "$T/laptop/survey.db" "$B/$way"
done
must sqlite3 "$T/laptop/survey.db" "insert into notes values ('monday')"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/laptop/survey.db', isolation_level=None); db.execute('insert into notes values (?)', ['tuesday']); os._exit(0)"
! control || must sqlite3 "$T/laptop/survey.db" "select * from notes"
must rm -f "$T/laptop/survey.db-shm"
settle
must lab cut skarv
for way in $WAYS; do
    must sqlite3 "$B/$way/survey.db" "pragma journal_mode=wal; create table if not exists notes(text); insert into notes values ('office')"
    case $way in
        imported) must on skarv-1 import "$T/laptop" --to "$S/$way" ;;
        alone) control || must cp "$T/laptop/survey.db-wal" "$S/$way" ;;
        *) must cp "$T/laptop"/* "$S/$way" ;;
    esac
    must ls -l "$S/$way"
done
must lab heal skarv
settle

WRONG='' BOTH="monday,tuesday office"
# check FOLDER ROWS: each database there is read, and has one of those lists of rows.
check() {
    local file got
    got=$(for file in "$1"/*.db; do sqlite3 -cmd ".timeout 30000" "$file" "select group_concat(text) from notes" 2>&1; done | sort | xargs -d '\n')
    [ "$got" = "$2" ] || WRONG+="${1#"$T"/} has $got ($(ls -m "$1")); "
}
for site in "$B" "$S"; do
    must cp -r "$site/untouched" "$T/${site##*/}"
    check "$T/${site##*/}" "$BOTH"
done
must on bergen-1 backup create "$T/backups"
must "$HAWSER" backup restore "$T/backups" --to "$T/whole"
for way in untouched imported; do check "$T/whole/$way" "$BOTH"; done
check "$T/whole/alone" office
copy=$(cd "$B" && echo untouched/survey?*.db)
must "$HAWSER" backup restore "$T/backups" "$copy" --to "$T/one"
check "$T/one/untouched" monday,tuesday

if ! control; then
    on bergen-1 conflicts | grep -q alone/ || shows "${WRONG}the log that belongs to neither side is not listed"
    refused "another version" on bergen-1 resolve --keep copy "$B/alone/survey.db-wal" || WRONG+="resolve has put a log beside another version; "
    must on bergen-1 resolve --keep original "$B/alone/survey.db-wal"
fi
must lab cut skarv
must mkdir "$B/moved/away"
mv "$B"/moved/survey\ * "$B/moved/away" || WRONG+="a copy and its log cannot be moved; "
rm "$B"/removed/survey\ * || WRONG+="a copy and its log cannot be removed; "
must rm "$B"/half-removed/survey?*.db "$B/original-removed/survey.db"
must sqlite3 "$S/chosen/survey.db" "select * from notes"
must on bergen-1 resolve --keep both --as laptop.db "$B/chosen/survey.db"
must lab heal skarv
settle

for site in "$S" "$B"; do
    for way in untouched imported chosen; do check "$site/$way" "$BOTH"; done
    for way in alone moved removed half-removed; do check "$site/$way" office; done
    for way in moved/away original-removed; do check "$site/$way" monday,tuesday; done
    [ "$(cd "$site/chosen" && echo *.db)" = "laptop.db survey.db" ] || WRONG+="the chosen name is lost: $(ls -m "$site/chosen"); "
    settle
done
[ -z "$WRONG" ] || shows "$WRONG"
holds
