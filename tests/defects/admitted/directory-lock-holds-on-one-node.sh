#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Scripts on two nodes of one site each run `flock DIRECTORY`, and both get the lock. docs/semantics.md admits it. Breaks P13.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
if control; then must touch "$(mnt bergen-1)/project"; else must mkdir "$(mnt bergen-1)/project"; fi
exec 3<"$(mnt bergen-1)/project"
flock -n 3 || holds "the lock was refused"
flock -n "$(mnt bergen-2)/project" true; second=$?
exec 3<&-
[ $second != 0 ] || shows "two nodes hold the same exclusive lock"
holds
