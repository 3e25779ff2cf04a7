#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: What is left of directory-lock-holds-on-one-node: a program that is no shell locks a directory, and another node gets the lock too. Breaks P13.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must mkdir "$(mnt bergen-1)/project"
program holder
must does holder "import fcntl; fcntl.flock(os.open('$(mnt bergen-1)/project', os.O_RDONLY), fcntl.LOCK_EX)"
flock -n "$(mnt bergen-2)/project" true && shows "two nodes hold the same exclusive lock"
holds
