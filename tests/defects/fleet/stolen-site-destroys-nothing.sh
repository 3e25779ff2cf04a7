#!/bin/bash
# Harm: security
# Needs: a thief, and one fault
# Story: One vessel is revoked and another retired. Both go on overwriting, deleting, renaming and opening up, and a third that has not heard
#   brings all of that ashore. Everything must be as it was, and every save must be kept beside it. With new keys the first vessel's
#   changes have their full effect again, also after the fleet's authority has been replaced.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv havsul terne
B=$(mnt bergen-1) S=$(mnt skarv-1) V=$(mnt terne-1)
for site in skarv havsul; do
    must mkdir -p "$B/$site/plans"
    for file in hull keel wages plans/deck; do must save "$B/$site/$file" "as built"; done
    must chmod 600 "$B/$site/wages"
done
settle
must lab cut bergen
must on bergen-1 site revoke skarv --yes
must on bergen-1 site retire havsul --lose-history --yes
for site in skarv havsul; do
    cd "$(mnt $site-1)/$site" || untried "$site lacks its folder"
    must save hull first
    must save hull late
    must rm -r plans
    must mv keel gone
    must chmod 666 wages
    must save new late
    cd /
    must within 90 sh -c "cd $V/$site && grep -q late hull && grep -q late new && test -e gone -a ! -e plans && stat -c %a wages | grep -qx 666"
done
must save "$V/log.txt" "honest work"
must lab stop skarv
must lab stop havsul
must lab heal

# agree SITE...: waits until they have the same as the office.
agree() { local site; for site; do must on "$site-1" wait --site bergen; must on bergen-1 wait --site "$site"; done; }
agree terne
grep -q honest "$B/log.txt" || shows "the honest vessel's save does not reach the office"
for dir in {"$B","$V"}/{skarv,havsul}; do
    for file in hull keel wages plans/deck; do grep -qx "as built" "$dir/$file" || shows "$dir/$file is not as it was"; done
    [ "$(stat -c %a "$dir/wages")" = 600 ] || shows "$dir/wages has been opened up"
    [ "$(cat "$dir"/hull\ \(conflict* "$dir/new")" = $'late\nlate' ] || shows "a late save is lost: $(ls "$dir")"
done

rekey() {
    must lab exec "$1-1" "$HAWSER" rekey --data "$(data "$1-1")" --token "$(on bergen-1 invite --site "$1")"
    must lab start "$1"
}
has_full_effect() {
    agree skarv
    must save "$S/skarv/keel" "$1"
    agree skarv
    [ "$(cat "$B"/skarv/keel*)" = "$1" ] || shows "a save under $1 is taken for a thief's"
}
rekey skarv
has_full_effect "new keys"
for site in skarv terne bergen; do must lab stop $site; done
must on bergen-1 rekey --new-authority --yes
must lab start bergen
rekey skarv
has_full_effect "a new authority"
holds
