#!/bin/bash
# Harm: security: somebody from whom a file was taken owns it again, and reads what is written in it afterwards.
# Promise: history.md ("`--version` undoes no `chown`"); CHANGELOG.md ("gives no file back to a former owner")
# Needs: an administrator's command, one site
# Story: A contractor leaves, and root gives his file to Kari. It is deleted by mistake and restored, as hers. Then root goes back to an
#   earlier version. It is the contractor's again. The same follows `cp -p prices new`, a pause and `mv new prices`, or `--version`
#   while the file is deleted. In the control it is never deleted.
# Cause: node/src/restore/mod.rs asks `was_given_away` about the object that is shown. The version and the `chown` belong to an earlier one.
. "$(dirname "$0")/../lib.sh"
contractor() { setpriv --reuid 1003 --regid 1003 --clear-groups "$@"; }

sites bergen
B=$(mnt bergen-1)
must install -d -m 2775 -g 7000 "$B/p"
must install -m 660 -o 1003 -g 7000 <(echo first) "$B/p/prices"; settle
version=$(on bergen-1 history "$B/p/prices" | awk '/current/ { print $1 }')
must save "$B/p/prices" mistake; settle
must chown 1001 "$B/p/prices"; settle
if ! control; then
    must rm "$B/p/prices"; settle
    must on bergen-1 restore "$B/p/prices"
fi
contractor cat "$B/p/prices" 2>/dev/null && untried "the contractor was not shut out"
must on bergen-1 restore "$B/p/prices" --version "$version"
must sh -c "echo new-secret >>'$B/p/prices'"
contractor grep -qs new-secret "$B/p/prices" && shows "the contractor owns the file again, and reads what was written afterwards"
holds
