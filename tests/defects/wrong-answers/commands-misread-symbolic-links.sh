#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: `current` is a symbolic link to the directory old/rev-b. A cut-off vessel saves current/hull.dwg, which also has a conflict. `hawser status current/`
#   says "committed (safe at the primary site)", and `hawser conflicts current/hull.dwg` says "No open conflicts". `hawser status current/../notes` says
#   "committed" of a file that was saved there a moment ago, since it looks at another file. So would `history`, `restore` and `resolve`. Breaks P14 and P21.
# Cause: crates/fs/src/fuse/locate.rs, `follow`, follows no link inside the mount, drops a final slash and takes `..` by the letter. Nor does the node follow any
#   (`Caller::resolve`). crates/node/src/conflicts/mod.rs, `conflicts`, never looks its path up at all.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -p "$B/old/rev-b"
must ln -s old/rev-b "$B/current"
must save "$B/notes" "other notes"
must save "$B/current/hull.dwg" first
must lab settle
must lab cut skarv
must save "$B/current/hull.dwg" bergen
must save "$S/current/hull.dwg" skarv
must lab heal skarv
settle
must lab cut skarv
way=$S/current
control && way=$S/old/rev-b
must save "$way/keel.dwg" "only aboard"
must save "$way/../notes" "only aboard"
wrong=
# To refuse such a path is no wrong answer.
said=$(on skarv-1 status "$way/") && ! grep -q tentative <<<"$said" && wrong+="[status DIR/: $said] "
said=$(on skarv-1 status "$way/../notes") && grep -q ': committed' <<<"$said" && wrong+="[status DIR/../notes: $said] "
said=$(on skarv-1 conflicts "$way/hull.dwg") && grep -q 'No open' <<<"$said" && wrong+="[conflicts DIR/hull.dwg: $said]"
[ -z "$wrong" ] || shows "$wrong"
holds
