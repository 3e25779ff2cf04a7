#!/bin/bash
# Harm: lost data
# Needs: ordinary use, and the retention to pass
# Story: The office replaces a vessel's drawings unread: by `cp`, by `rsync`, by a delete and a later new file, and through a link outside the tree
#   that has changed. Only the office had a record, and that ended with the history. Both sites must list each, with both authors, and have its
#   bytes after the retention. A folder's records are then dismissed while the link is down, and the others kept. A plain delete frees its file.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
names="build/one build/two hulls/copied hulls/linked hulls/remade hulls/synced"
must mkdir -m 777 "$B/build" "$B/hulls"
must save "$B/template" template
settle
for name in $names hulls/deleted; do must as 7002 sh -c "umask 0; echo '$name at sea' >'$S/$name'"; done
settle

echo ashore >"$T/new"
must ln -s "$B/template" "$T/link"
program cad
must does cad "open('$T/link').read()"
must ln -sf "$B/hulls/linked" "$T/link"
must does cad "with open('$T/link', 'w') as file: file.write('ashore\n')"
for name in build/one build/two hulls/copied; do must as 7001 cp "$T/new" "$B/$name"; done
must rsync --no-whole-file "$T/new" "$B/hulls/synced"
must rm "$B/hulls/remade" "$B/hulls/deleted"
settle
must cp "$T/new" "$B/hulls/remade"
must on bergen-1 retention 0s --yes
settle
forget bergen skarv

for site in bergen skarv; do
    [ "$(lasting $site-1)" = "$names" ] || shows "$site has records of: $(lasting $site-1)"
    for name in $names; do [ "$(kept_unread $site-1 "$(mnt $site-1)/$name")" = "$name at sea" ] || shows "$site lacks the bytes of $name"; done
done
[ -z "$(find "$B" -name '*conflict*')" ] || shows "there are copies"
! on bergen-1 history "$B/hulls/deleted" 2>/dev/null || shows "a plain delete has outlasted the retention"
told=$(HAWSER_DATA=$(data skarv-1) as 7002 "$HAWSER" conflicts)
{ grep -q "^build  (2 versions" <<<"$told" && grep -q "build/one, as .* at skarv saved it, .* at bergen$" <<<"$told"; } || shows "its author is told: $told"

must lab cut skarv
must on skarv-1 resolve "$S/build" --unread --dismiss
[[ $(lasting skarv-1) != *build* ]] || shows "the dismissal waits for the link"
must lab heal skarv
must on bergen-1 resolve "$B/hulls/copied" --unread --keep copy
must on bergen-1 resolve "$B/hulls" --unread --keep both
settle
[ -z "$(lasting bergen-1)$(lasting skarv-1)" ] || shows "these stay open: $(lasting bergen-1)"
[ "$(cat "$S/hulls/copied")" = "hulls/copied at sea" ] || shows "the kept version does not have the name"
[ "$(grep -rl "at sea" "$S" | wc -l) $(grep -rl ashore "$S" | wc -l)" = "4 5" ] || shows "the tree has: $(cd "$S" && grep -r . hulls build)"
forget bergen skarv
[ "$(on skarv-1 history "$S/build/one" | grep -c " UTC ")" = 1 ] || shows "a dismissed version is never forgotten"
holds
