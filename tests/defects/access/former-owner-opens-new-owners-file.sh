#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Root takes some private files and a folder from Ola and gives them to Kari, who saves secrets in them. At a site that has not heard of that, Ola
#   opens them up in several ways. Once the sites have met, he reads her secrets, whichever is the primary. Breaks P26: she saved them where he could not.
# Cause: crates/rules/src/apply.rs, `set_attrs`: changes merged field by field, whoever owned the file by then. And a change of mode that followed
#   a colleague's save named the owner again, which undid the `chown`.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
FILES="mode list group shared closed folder/file"
for site in bergen skarv; do
    must install -d -m 755 "$(mnt bergen-1)/$site" && cd "$(mnt bergen-1)/$site"
    must install -d -m 700 -o 7002 -g 7003 folder
    for file in mode list group shared; do must install -m 660 -o 7002 -g 7003 <(echo draft) $file; done
    must install -m 644 -o 7002 <(echo draft) closed
done
cd /
settle
must lab cut skarv
# race GIVER OTHER: in the directory that is named after the giver's site.
race() {
    cd "$(mnt "$1-1")/$1" && must chown 7001 ./*
    sleep 2.5
    must as 7001 sh -c 'umask 022; for file in mode list group closed folder/file; do echo SECRET >$file; done; chmod 600 closed'
    cd "$(mnt "$2-1")/$1" && must as 7003 sh -c 'echo comments >>shared'
    sleep 2.5
    control || must as 7002 sh -c 'chmod 666 mode shared closed && setfacl -m u:7002:rw list && chgrp 7000 group && chmod 777 folder'
    cd /
}
race bergen skarv
race skarv bergen
must lab heal
settle

for node in bergen-1 skarv-1; do for site in bergen skarv; do
    cd "$(mnt $node)/$site"
    as 7001 grep -q SECRET mode || untried "Kari cannot read her own file"
    for file in $FILES; do as 7002 test -r "$file" && leaked+=" $site/$file"; done
done; done
[ -z "${leaked:-}" ] || shows "Ola can read:$leaked"
holds
