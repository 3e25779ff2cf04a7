#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program of Carol's overwrites one of Alice's files, deletes another, and fills the disk. Both must stay in the history,
#   and keep their room, until an administrator releases them. What is replaced after that is protected again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
disk_mib = 256
END
users
must writes "$alice" scan 50; must writes "$alice" survey 50; settle
must writes "$carol" scan 1; must as "$carol" rm "$B/all/survey"; settle
has_lost() { must on bergen-1 history "all/$1"; grep "its bytes are not here" "$T/must.out"; }
fills "$carol"
{ has_lost scan || has_lost survey || ! is_kept bergen-1; } && shows "Alice's versions are gone"

HAWSER_DATA=$(data bergen-1) as "$carol" "$HAWSER" retention --release --yes && shows "Carol can release the history"
on bergen-1 retention --release && shows "the history was released without --yes"
must on bergen-1 retention --release --user "$carol" --yes
writes "$bob" model 60 && shows "releasing Carol's versions took Alice's"
must as "$bob" rm -f "$B/all/model"
must on bergen-1 retention --release --yes
writes "$bob" model 60 || shows "the release freed no room"

must writes "$alice" later 1; settle
must writes "$carol" later 1; settle
fills "$bob"
has_lost later && shows "the release took a version that was replaced after it"
holds
