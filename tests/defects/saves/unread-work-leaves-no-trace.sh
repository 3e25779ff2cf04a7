#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: A vessel's versions arrive, and programs ashore replace or remove them with no proof of having read them: a script that reads in one process and writes
#   in another, `rm`, `mv`, an editor whose file was deleted here, and more. Nothing says so. Each must be listed, to those who may know, and come back on request.
#   What was read, only moved or added to is not listed, and a record ends with the history.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
unread=(after-delete backed-up built-on folder/deep/part moved-over opened patched private/bid removed restarted split)
harmless=(appended moved read read-and-removed)
records() { "$@" unread --json | python3 -c 'import json, sys
for it in json.load(sys.stdin)["versions"]: print(it["path"], it["version"]["id"])' | sort; }
listed() { records "$@" | cut -d' ' -f1 | xargs; }

must mkdir -p "$B/folder/deep" "$B/private"
must chmod 700 "$B/private"
for name in "${unread[@]}" "${harmless[@]}" spare own; do must save "$B/$name" first; done
settle
program editor
must does editor "os.chdir('$B'); open('after-delete').read()
def write(name):
    with open('$B/' + name, 'w') as file: file.write('edited')"
loaded=$(cat "$B/split")
for name in "${unread[@]:1}" "${harmless[@]}" other; do must save "$S/$name" "$name at sea"; done
settle

echo "$loaded, edited" >"$B/split"
must sh -ec "cd '$B'; rm -r removed folder private/bid own after-delete; mv spare moved-over; mv moved elsewhere; echo more >>appended
    mv backed-up backed-up.bak; echo x | dd of=patched conv=notrunc"
must does editor "open('opened').close(); write('opened')
for name in 'read', 'built-on': open(name).read(); write(name)
open('read-and-removed').read(); os.unlink('read-and-removed'); open('restarted').read(); os.chdir('/')"
settle
must mv "$B/other" "$B/after-delete"
must rm "$B/backed-up.bak"
must save "$B/built-on" "from the first"
must does editor "write('after-delete')"
must lab restart bergen-1
must within 60 does editor "write('restarted')"
settle

# A copy does as well as a record.
! grep -qs "other at sea" "$B/after-delete "* || unread=("${unread[@]:1}")
[ "$(listed on bergen-2)" = "${unread[*]}" ] || shows "the records are of: $(listed on bergen-2)"
on bergen-1 unread "$B/folder" | grep -q "folder/deep/part  (saved by root at skarv)" || shows "a deleted folder's record is not listed"
! on bergen-1 conflicts --json | grep -q split || shows "a record passes for a conflict"
on skarv-1 conflicts "$S/split" | grep -q "split, as root at skarv saved it, .* by root at bergen" || shows "its author is not told"
[[ $(HAWSER_DATA=$(data bergen-1) listed as 7001 "$HAWSER") == *"patched restarted split" ]] || shows "another user is told too much, or too little"

while read -r path id; do
    must on bergen-1 restore "$B/$path" --version "$id"
    grep -q "at sea" "$B/$path" || shows "$path has not come back"
done < <(records on bergen-1)
settle
[ -z "$(listed on bergen-1)" ] || shows "what has been restored is still listed: $(listed on bergen-1)"

must rm "$B/elsewhere"
[ "$(listed on bergen-1)" = elsewhere ] || shows "a delete is not listed at once"
must on bergen-1 retention 0s --yes
none_is_listed() { on bergen-1 unread | grep -q "^No other"; }
within 90 none_is_listed || shows "a record outlasts the history"
holds
