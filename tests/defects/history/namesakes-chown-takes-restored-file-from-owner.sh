#!/bin/bash
# Harm: a user's private file comes back as root's, so she cannot read it, though nobody ever took it from her.
# Promise: P84 (owners, for root); history.md, Who may
# Needs: plain use
# Story: Alice deletes her report. Later root makes another file of that name and gives it to Bob, who deletes it. Root restores
#   Alice's version. In the control Bob makes his file himself.
# Cause: crates/node/src/restore/mod.rs, `undoing_no_chown`, counts the chown of a file that never was hers.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must install -d -m 777 "$B/out"
must as 1001 sh -c "umask 077; echo hers >'$B/out/report'"
settle
version=$(on bergen-1 history "$B/out/report" | awk '/current/ { print $1 }')
must as 1001 rm "$B/out/report"
settle
maker=0; control && maker=1002
must as "$maker" sh -c "echo his >'$B/out/report'"
settle
control || must chown 1002 "$B/out/report"
settle
must as 1002 rm "$B/out/report"
settle
must on bergen-1 restore "$B/out/report" --version "$version"
as 1001 grep -qs hers "$B/out/report" || shows "her report came back with owner and mode $(stat -c '%u %a' "$B/out/report")"
holds
