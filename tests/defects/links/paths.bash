# An office, and a vessel behind NAT, on a path that spoils packets. Source it after lib.sh.
# shellcheck shell=bash

# voyage ROUND_TRIP_MS: starts bergen and skarv.
voyage() {
    up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\nlink = { rate_mbit = 10, round_trip_ms = %s }\n' "$1")
    local site
    for site in bergen skarv; do must lab exec $site nft 'add table inet f; add chain inet f in { type filter hook input priority 0; }'; done
    drops skarv 'iifname wan0 ct state new'
}

# drops SITE MATCH: that site's machine silently drops such packets as they arrive.
drops() { must lab exec "$1" nft "add rule inet f in $2 drop"; }

# carries FROM TO SIZE SECONDS: a new file gets there in that time, or the defect shows.
carries() {
    local name=$1-$3-$RANDOM start=$SECONDS
    head -c "$3" /dev/urandom >"$T/$name"
    must cp "$T/$name" "$(mnt "$1-1")/"
    within "$4" cmp "$T/$name" "$(mnt "$2-1")/$name" || {
        tail -qn 5 "$(log "$1-1")" "$(log "$2-1")"
        shows "$3 from $1 has not crossed in $4 s: $(on "$1-1" status | tail -n 1)"
    }
    echo "$3 from $1 crossed in $((SECONDS - start)) s"
}
