#!/bin/bash
# Harm: a wrong answer. `restore` of a folder exits with 0 and leaves files out in silence.
# Promise: P84, P86; CHANGELOG.md ("A file that was moved and deleted at once is restored where it was last")
# Needs: plain use, one site
# Story: A script moves one drawing to attic/hull.old, and another to attic/deck, for which it writes a new one. Then it removes the attic
#   by mistake. The restored attic is empty. In the control the script pauses before the removal.
# Cause: crates/tree/src/local/seal.rs, `moved_before_removal`, passes over a move to a backup's name, even in another directory,
#   and one whose old name has been filled again.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/attic"
must save "$B/hull" hull
must save "$B/deck" deck
settle
must mv "$B/hull" "$B/attic/hull.old"
must mv "$B/deck" "$B/attic/deck"
must save "$B/deck" new
control && sleep 4
must rm -r "$B/attic"
settle
must on bergen-1 restore "$B/attic"
[ -e "$B/attic/hull.old" ] && [ -e "$B/attic/deck" ] && holds
shows "the restore succeeded, and the attic holds: $(ls "$B/attic")"
