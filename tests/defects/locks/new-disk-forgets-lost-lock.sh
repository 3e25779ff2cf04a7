#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: As in restart-forgets-lost-lock, but the holder's node comes back with an empty disk: once before the site has given it up, and once after.
#   The holder saves over the line of the lock's next holder, with no error. Breaks P13 and P1.
# Cause: the site remembers released locks by node, and a machine that joins again is a new node.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
for when in before after; do
    must save "$A/$when" first
    must save "$A/$when.lock" ""
    program $when
    must does $when "import fcntl; lock = os.open('$A/$when.lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)"
    must lab wipe bergen-1
    [ $when = after ] || { must lab start bergen-1; must within 60 save "$A/other" "by another program"; }
    must timeout 60 flock "$B/$when.lock" sh -c "echo two >>'$B/$when'"
    [ $when = before ] || must lab start bergen-1
    rewrite="with open('$A/$when', 'w') as file: file.write('first\none\n')"
    does $when "$rewrite"
    grep -qx two "$B/$when"* || shows "the register is now: $(xargs <"$B/$when")"
    save "$A/other" "by another program" || shows "a program that held no lock cannot save"
    does $when "os.close(lock)"
    does $when "$rewrite" || shows "the program cannot save after closing its lock file"
    must within 90 sh -c "[ \$(HAWSER_DATA='$(data bergen-2)' '$HAWSER' node list | grep -cE 'leader|follower|down|catching') = 3 ] &&
        ! HAWSER_DATA='$(data bergen-2)' '$HAWSER' node list | grep -qE 'down|catching'"
done
holds
