#!/bin/bash
# Story: Later backups share a large file with the first, and not a scan that has been deleted and forgotten. Pruning frees the scan's room, also after a
#   try with a key that may not delete. The other backups stay whole, the next builds on them, and the node says when that was.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

port=$(free_port)
beside python3 "$(dirname "$0")/../public/s3.py" "$T/s3" "$port" >"$T/s3.log" 2>&1
must within 60 grep -q ready "$T/s3.log"
export AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=secret
place=http://127.0.0.1:$port/backups
init_lone_node; must start_lone_node
add() { works backup create "$place" --data "$D"; }
numbers() { backup list "$place" --json | sed -n 's/.*"number": \([0-9]*\).*/\1/p' | xargs; }
is_forgotten() { save "$M/tick" "$RANDOM" && ! "$HAWSER" history "$M/scan" --json | grep -q '"size"'; }

must "$HAWSER" retention 1s --yes --data "$D"
must dd if=/dev/urandom of="$M/model" bs=1M count=12 conv=fsync
add
must dd if=/dev/urandom of="$M/scan" bs=1M count=20 conv=fsync
add
must rm "$M/scan"
must within 120 is_forgotten
add
must dd if=/dev/urandom of="$M/model" bs=1K count=1 seek=5000 conv=fsync,notrunc
add
before=$(bytes_in "$T/s3/objects")

fails_with "would remove backups 1 to 2" backup prune "$place" --keep 2
touch "$T/s3/no-delete"
fails_with "Access Denied" backup prune "$place" --keep 2 --yes
[ "$(numbers)" = "1 2 3 4" ] || shows "a pruning that was refused leaves: $(numbers)"
rm "$T/s3/no-delete"
works backup prune "$place" --keep 2 --yes
freed=$((before - $(bytes_in "$T/s3/objects")))
[[ $(numbers) = "3 4" && $freed -gt $((20 << 20)) ]] || shows "pruning leaves $(numbers), and frees $freed bytes"

must save "$M/hull" lines
add
(($(bytes_in "$T/s3/objects") < before - freed + (1 << 20))) || shows "the next backup stores everything again"
for number in 3 4 5; do works backup verify "$place" --number $number; done
works backup prune "$place" --keep 1 --yes
works backup restore "$place" --to "$T/out"
works diff -r -x .hawser "$M" "$T/out"

made=$(backup list "$place" --json | sed -n 's/.*"time": \(".*"\).*/\1/p')
kill_lone_node; must start_lone_node
"$HAWSER" status --data "$D" --json | grep -qF "\"last_backup\": $made" || shows "the node does not know of its backup of $made"
holds
