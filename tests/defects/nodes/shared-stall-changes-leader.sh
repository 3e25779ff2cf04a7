#!/bin/bash
# Harm: delay
# Needs: one fault
# Story: The storage that an office's nodes share stalls for some time, while only the leader has something left to sync. It passes for one whose
#   disk alone hangs, and gives up the lead. docs/site.md says that disks which are all slow change no leader.
# Cause: crates/sitelog/src/fitness.rs judged a disk by the others' last syncs, however long ago those were.
# Remedy: Have the others try their disks.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/disks.bash"

sites bergen:3
leader=$(lab leader bergen) || untried "no leader"
program writer
must does writer "file = open('$(mnt "$leader")/survey', 'wb', 0)"
sleep 4

hang_syncs "$leader" .pack
must does writer "file.write(os.urandom(30 << 20))"
sleep 6
for node in bergen-{1,2,3}; do hang_syncs $node /; done
sleep 12
for node in bergen-{1,2,3}; do slow_disk $node 0; done

must does writer "os.fsync(file.fileno())"
! grep -h "handing the lead over" "$HAWSER_LAB"/logs/* || shows "$leader gave up the lead"
holds
