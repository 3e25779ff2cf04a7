#!/bin/bash
# Harm: wrong answer
# Promise: P36
# Story: The old server has a file with two names, and a ledger that may only be appended to. The tree keeps neither property.
#   An import, an archive and a mirror all said nothing of that.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must mkdir "$T/linked" "$T/flagged"
must save "$T/linked/hull" built; must ln "$T/linked/hull" "$T/linked/twin"; must save "$T/linked/plain" plain
must save "$T/flagged/ledger" paid; must mkdir "$T/flagged/sealed"
trap 'chattr -ai "$T"/flagged/*; finish' EXIT
must chattr +a "$T/flagged/ledger"; must chattr +i "$T/flagged/sealed"
init_lone_node; must start_lone_node

# says STATUS PATTERN ARGS...
says() {
    local status=$1 pattern=$2; shift 2
    "$HAWSER" import --data "$D" "$@" >"$T/said" 2>&1
    [ $? = "$status" ] && grep -q "$pattern" "$T/said" && ! grep -q plain "$T/said" && return
    shows "import $* should exit $status with \"$pattern\": $(cat "$T/said")"
}
says 0 'twin: it is a hard link' "$T/linked" --to a
says 0 'twin: it is a hard link' - --to b < <(tar c -C "$T/linked" ./ --sort=name)
says 0 'twin: it is a hard link' "$T/linked" --to c --mirror
for pattern in 'ledger: its append-only flag' 'sealed: its immutable flag'; do
    says 1 "$pattern" "$T/flagged" --to d
    says 1 "$pattern" "$T/flagged" --to e --mirror
done
[ "$(cat "$M"/[abc]/twin "$M"/[de]/ledger | xargs)" = "built built built paid paid" ] || shows "some were left out"
holds
