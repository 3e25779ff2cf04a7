#!/bin/bash
# Harm: work that nobody looks for
# Needs: ordinary use
# Story: The office replaces two of a vessel's drawings unread. `status` must count them, `conflicts --json` must give them to whoever asks and to nobody
#   else, and their author must be able to read them in `.hawser/unread`. A stranger finds nothing there, and a dismissal removes them.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -m 777 "$B/hulls" "$B/hulls/aft"
settle
for name in hull aft/rudder; do must as 7002 sh -c "umask 022; echo '$name at sea' >'$S/hulls/$name.dwg'"; done
settle
for name in hull aft/rudder; do must save "$B/hulls/$name.dwg" ashore; done
settle

for site in bergen skarv; do
    on $site-1 status | grep -q "^Unread     2 versions" || shows "$site's status has no count"
    on $site-1 status --json | grep -q '"unread_records": 2' || shows "$site's JSON has no count"
    [ "$(on $site-1 conflicts --json)" = "[]" ] || shows "a record passes for a conflict"
    told=$(on $site-1 conflicts --json --with-unread | python3 -c 'import json, sys
it = json.load(sys.stdin)
print(it["conflicts"], [(folder["path"], folder["count"], folder["latest"][0]["replaced"]["site"]) for folder in it["unread"]])')
    [ "$told" = "[] [('hulls', 1, 'bergen'), ('hulls/aft', 1, 'bergen')]" ] || shows "$site lists: $told"
    kept=$(as 7002 grep -rh . "$(mnt $site-1)/.hawser/unread" | sort | xargs)
    [ "$kept" = "aft/rudder at sea hull at sea" ] || shows "at $site their author reads: $kept"
done
file=$(as 7002 find "$S/.hawser/unread/hulls/aft" -type f)
[[ $file == */"rudder (from skarv "*").dwg" ]] || shows "it is called $file"
[ -z "$(as 7005 ls "$S/.hawser/unread")" ] || shows "a stranger lists them"
refused "No such file" as 7005 cat "$file" || shows "a stranger reads one"
refused "Read-only|denied" rm -f "$file" || shows "one can be removed"

must on bergen-1 resolve "$B/hulls" --unread --dismiss
settle
[ -z "$(ls "$S/.hawser/unread")" ] || shows "they outlast their records"
on skarv-1 status --json | grep -q '"unread_records": 0' || shows "they are still counted"
holds
