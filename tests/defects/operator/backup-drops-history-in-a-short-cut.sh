#!/bin/bash
# Harm: lost history
# Promise: backups.md: a backup may be made "on any node", holds the site's history, and names what it leaves out. The rule: a cut never costs a right answer.
# Needs: a node that lacks some bytes (here a full one), and a cut of over a second
# Story: The node that makes the backup is full, so it borrows an old version from its neighbours. It is cut off for a moment. `backup create` leaves that version out
#   and exits 0, and so does the next, with all nodes connected. A site that is rebuilt from it cannot restore the drawing. The control leaves out the cut.
#   strace only holds the command for a while after it has begun.
# Cause: crates/node/src/control/backup.rs, `blobs_for_backup`: `Site::borrow` gives up after 1 s, and silence passes for "has never had, or has given up".
#   crates/backup/src/create/copier.rs then counts nothing as lacking. So it does for an old version whose pack was lost along with the index.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
B=$(mnt bergen-1) DISK=$HAWSER_LAB/nodes/bergen-3/disk
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
must within 20 fill
head -c 8M /dev/urandom >"$T/hull"
must chmod 777 "$B"
must as 7001 cp "$T/hull" "$B/hull"; must on bergen-1 wait
must as 7002 rm -f "$B/hull"; must on bergen-1 wait

beside strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:delay_exit=3s "$HAWSER" backup create "$T/backups" --data "$(data bergen-3)"
maker=$!
has_rows() { find "$T/backups/packs" -type f | grep -q .; }
must within 60 has_rows
control || must lab cut bergen-3
within 8 have_ended "$maker"
must lab heal
wait "$maker" || holds "the backup says that it lacks something"
must within 60 on bergen-3 status
must on bergen-3 backup create "$T/backups"
must "$HAWSER" backup verify "$T/backups"

must lab kill bergen; rm -r "$(data bergen-1)"
must lab exec bergen-1 "$HAWSER" backup rebuild "$T/backups" --data "$(data bergen-1)" --listen 10.42.1.1:7400 --yes
launch bergen-1; must within 60 on bergen-1 status
ON_S=20 on bergen-1 restore "$B/hull"
cmp "$T/hull" "$B/hull" || shows "two backups and verify exited 0, and neither has a deleted drawing that two nodes held"
holds
