#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari cleans three private files, and deletes a fourth. Another site, which has not heard of that, gives them to Ola or opens them up. Once
#   the sites have met, Ola gets the old bytes from the history, at both sites. It makes no difference which of the two is the primary.
#   Breaks P26, and history.md, "Who may": a version's permissions are those that it had when it was saved over or deleted.
# Cause: crates/tree/src/shown/guard.rs, `concealment`: a save named the closed directories above the old version, but not its own permissions.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
FILES="given opened regrouped deleted"
for site in bergen skarv; do
    must install -d -m 755 -o 7001 "$(mnt bergen-1)/$site"
    for file in $FILES; do must install -m 660 -o 7001 -g 7001 <(echo SECRET) "$(mnt bergen-1)/$site/$file"; done
done
settle
must lab cut skarv
# race WRITER OTHER: in the directory that is named after the writer's site.
race() {
    cd "$(mnt "$1-1")/$1" && must as 7001 sh -c 'for file in given opened regrouped; do echo clean >$file; done; rm deleted'
    cd "$(mnt "$2-1")/$1" && control || must sh -c 'chown 7002 given deleted && chmod 666 opened && chgrp 7000 regrouped'
    cd /
}
race bergen skarv
race skarv bergen
must lab heal
settle

must install -m 755 "$HAWSER" "$T/hawser"
# digs USER NODE PATH: whether that user gets the secret from the history.
digs() {
    local id
    for id in $(on "$2" history "$(mnt "$2")/$3" --json | sed -n 's/.*"id": "\(.*\)".*/\1/p'); do
        as "$1" "$T/hawser" history "$(mnt "$2")/$3" --cat "$id" 2>/dev/null | grep -q SECRET && return
    done
    false
}
for node in bergen-1 skarv-1; do for site in bergen skarv; do
    digs 7001 $node $site/opened || untried "Kari does not get her own old version"
    for file in $FILES; do
        digs 7002 $node $site/$file && leaked+=" $site/$file"
    done
done; done
[ -z "${leaked:-}" ] || shows "Ola gets the old bytes of:$leaked"
holds
