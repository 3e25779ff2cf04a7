#!/bin/bash
# Harm: wrong answer
# Promise: P2, P20, P26
# Needs: plain use, on two nodes of a site
# Story: As removed-folder-pushes-its-successor-aside, but the successor comes at once, is a file, or lies in a folder that merges.
#   It keeps its name at both sites, and the job's lines are in a conflict copy. In the control nothing is removed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 oslo:1
A=$(mnt bergen-1) B=$(mnt bergen-2)
umask 022
program job
for way in at-once file nested; do
    must mkdir -p "$A/$way/out/sub"
    must save "$A/$way/out/sub/log" begun
    must does job "log = os.open('$A/$way/out/sub/log', os.O_WRONLY | os.O_APPEND); os.write(log, b'one\n')"
    new=$way/out
    if control; then new=$way/other; else must rm -r "$B/$new"; fi
    case $way in
        at-once) must mkdir -m 700 "$B/$new"; new=$new/results ;;
        nested) must mkdir "$B/$new"; must mkdir -m 700 "$B/$new/sub"; new=$new/sub/results ;;
    esac
    must save "$B/$new" new
    must does job "os.fsync(log); os.write(log, b'two\n'); os.close(log)"
    for root in "$B" "$(mnt oslo-1)"; do
        within 60 grep -rqx two "$root/$way" || shows "$way: the job's lines are gone: $(find "$root/$way")"
        within 60 grep -qx new "$root/$new" || shows "$way: the tree is: $(find "$root/$way")"
    done
done
holds
