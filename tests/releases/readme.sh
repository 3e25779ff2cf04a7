#!/bin/bash
# Runs the README's two sites with an installed $HAWSER, outside the checkout, on two machines of the lab. Only paths and the host's name are changed.
. "$(dirname "$0")/../defects/lib.sh"
. "$(dirname "$0")/../defects/backups/backups.bash"

sed -n '/^## Two real sites/,/^## [^T]/s/^    //p' "$(dirname "$0")/../../README.md" >"$T/steps"
cd "$T" || exit 2
up --network-only < <(topology_of bergen skarv)
mkdir old && echo lines >old/hull
site=bergen token=
while read -r step <&3; do
    [ "$step" != "# aboard" ] || site=skarv
    [[ $step == hawser* ]] || continue
    read -ra words < <(sed "s|#.*||; s|/var/lib/hawser|$T/$site/data|; s|/srv/hawser|$T/$site/tree|; s|/old/server|$T/old|; s|bergen.example|10.42.1.1|; s|TOKEN|$token|" <<<"${step#hawser}")
    if [ "${words[-1]}" = "&" ]; then
        beside "$HAWSER" lab exec $site "$HAWSER" "${words[@]::${#words[@]}-1}" >>log 2>&1
        works within 60 "$HAWSER" status --data $site/data
        trap 'umount -l "$T"/*/tree; finish' EXIT
    else
        works lab exec $site "$HAWSER" "${words[@]}"
        [ "${words[0]}" != invite ] || token=$(grep ^hawser- "$T/said")
    fi
done 3<steps
works save skarv/tree/survey aboard
for site in bergen skarv; do works "$HAWSER" wait --data $site/data --timeout 60; done
[ "$(cat skarv/tree/hull bergen/tree/survey | xargs)" = "lines aboard" ] || shows "the two sites do not share their files"
holds "$("$HAWSER" --version)"
