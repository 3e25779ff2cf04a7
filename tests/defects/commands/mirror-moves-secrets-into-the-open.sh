#!/bin/bash
# Harm: people read what they could read neither at the source nor in the tree
# Needs: plain use
# Story: At the old server, secrets are deleted or overwritten, and then their folders are opened or moved into the open. One is locked in the tree, so the pass cannot remove it.
#   Nobody else may read any of them, during the pass or after it, and the next pass must finish the work. In the control a pass runs between the two steps.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
# shellcheck disable=SC2120
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D" "$@"; }
must mkdir -p "$T"/old/{safe/bid,locked}
must chmod 700 "$T"/old/{safe,locked}
for file in safe/bid/salaries safe/offer locked/salaries; do must save "$T/old/$file" secret; done
must pass

must rm "$T"/old/{safe/bid,locked}/salaries
must save "$T/old/safe/offer" "for all"
! control || must pass
must mv "$T"/old/safe/{bid,offer} "$T/old"
must chmod 755 "$T/old/locked"
must mkdir "$T"/old/bid/part-{1..300}
program holder
control || must does holder "import fcntl; f = open('$M/old/locked/salaries'); fcntl.flock(f, fcntl.LOCK_SH)"
beside as 7001 timeout 60 bash -c "until [ -e '$T/done' ] || grep -s secret '$M'/old/{bid/salaries,offer,locked/salaries} | grep .; do :; done" >"$T/read"
reader=$!
pass || ! control || untried "the pass failed"
touch "$T/done"; wait $reader
as 7001 cat "$M/old/locked/salaries" >>"$T/read" 2>/dev/null
[ ! -s "$T/read" ] || shows "another user read $(cat "$T/read")"
control || must does holder "f.close()"
must within 30 pass
modes=$(stat -c %a "$M"/old/{bid,offer,locked} | xargs)
[ "$modes" = "$(stat -c %a "$T"/old/{bid,offer,locked} | xargs)" ] || shows "the next pass leaves the modes $modes"
must pass --compare
holds
