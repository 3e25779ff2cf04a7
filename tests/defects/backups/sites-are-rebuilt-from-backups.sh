#!/bin/bash
# Harm: lost data
# Needs: a disaster
# Story: A vessel, and then the primary with its three nodes, lose every disk and are rebuilt from backups that caught a lock and an open file.
#   Unsent saves, history and later work all come back, the primary commits and invites again, and an old node that turns up is shut out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

sites bergen:3 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must furnish "$B"; settle
must rm "$B/hulls/offsets.txt"; settle
rebuild() {
    works "$HAWSER" lab exec "$1" "$HAWSER" backup rebuild "$2" --data "$(data "$1")" --yes "${@:3}"
    launch "$1"
    within 90 on "$1" status || shows "$1 does not serve: $(tail -n 3 "$(log "$1")")"
}
converge() {
    works on skarv-1 wait --timeout 80; works on bergen-1 wait --timeout 80; works on skarv-1 wait --timeout 80
    works diff -r --no-dereference -x pipe "$B" "$S"
}

must lab cut skarv
must save "$S/survey" "made at sea"
works on skarv-1 backup create "$T/skarv"
fails_with "still answers" "$HAWSER" lab exec skarv-1 "$HAWSER" backup rebuild "$T/skarv" --data "$T/trial" --yes
must lab kill skarv; must rm -r "$(data skarv-1)"
fails_with "with --yes" "$HAWSER" lab exec skarv-1 "$HAWSER" backup rebuild "$T/skarv" --data "$T/trial"
[ ! -e "$T/trial" ] || shows "a rebuild that was refused left something"
rebuild skarv-1 "$T/skarv"
works cmp "$B/hulls/h-204/lines.3dm" "$S/hulls/h-204/lines.3dm"
must lab heal; converge
[ "$(cat "$B/survey")" = "made at sea" ] || shows "the vessel's unsent save is lost"

program editor
must does editor "import fcntl; held = open('$(mnt bergen-3)/open', 'w'); fcntl.flock(held, fcntl.LOCK_EX); held.write('caught'); held.flush(); os.fsync(held.fileno())"
works on bergen-2 backup create "$T/bergen"
must does editor "held.close()"
must save "$B/later" "after the backup"; converge
address=$(on bergen-1 node list | awk '/this node/ { print $1 }')
must lab cut skarv; must lab kill bergen
must rm -r "$(data bergen-1)"
must save "$S/meanwhile" "with no primary"
rebuild bergen-1 "$T/bergen" --listen "$address"
works flock -w 60 "$B/open" true
works on bergen-1 restore "$B/hulls/offsets.txt"; works cmp <(seq 100000) "$B/hulls/offsets.txt"
must lab heal; converge
[ "$(cat "$B"/{open,later,meanwhile} | xargs)" = "caughtafter the backup with no primary" ] || shows "later work is lost"
[ "$(on bergen-1 conflicts --json)" = "[]" ] || shows "there are conflicts: $(on bergen-1 conflicts)"
works on bergen-1 invite --site oslo

launch bergen-2; launch bergen-3
sleep 5
! SAVE_S=5 save "$(mnt bergen-2)/stray" x 2>/dev/null || shows "the old nodes still take saves"
works save "$B/last" x; converge
holds
