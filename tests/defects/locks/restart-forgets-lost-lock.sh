#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: Scripts on two nodes update a register under `flock register.lock`. One node is restarted while its script holds the lock, and the
#   other script gets the lock and saves its line. The first then opens the register by name, and saves over that line with no error.
# Cause: a node knew its programs' locks only in memory.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/register" first
must save "$A/register.lock" ""
program holder
must does holder "import fcntl; lock = os.open('$A/register.lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)"
must lab restart bergen-1
must timeout 60 flock "$B/register.lock" sh -c "echo two >>'$B/register'"
rewrite="with open('$A/register', 'w') as file: file.write('first\none\n')"
does holder "$rewrite"
grep -qx two "$B"/register* || shows "the register is now: $(xargs <"$B/register")"
save "$A/other" "by another program" || shows "a program that held no lock cannot save"
does holder "os.close(lock)"
does holder "$rewrite" || shows "the program cannot save after closing its lock file"
holds
