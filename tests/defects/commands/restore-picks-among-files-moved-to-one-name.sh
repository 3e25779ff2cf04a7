#!/bin/bash
# Harm: a wrong answer. `restore` brings back an outdated file in place of the one that was deleted.
# Promise: P32; history.md ("Of files that had one name in turn, the last comes back")
# Needs: plain use, one site
# Story: A script moves two revisions over a drawing in turn, and deletes it. In the control it pauses before the delete.
# Cause: one entry had both moves and all three deletes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/ab" "$B/ba"
for file in "$B"/{ab,ba}/{a,b,hull}; do must save "$file" "${file##*/}"; done
settle
for order in ab ba; do
    must mv "$B/$order/${order:0:1}" "$B/$order/hull"
    must mv "$B/$order/${order:1}" "$B/$order/hull"
    control && sleep 4
    must rm "$B/$order/hull"
    settle
    must on bergen-1 restore "$B/$order/hull"
    [ "$(cat "$B/$order/hull")" = "${order:1}" ] || shows "a replaced file is back (moved in the order $order)"
done
holds
