#!/bin/bash
# Harm: broken promise
# Promise: "A write, or a move into the folder, that would exceed one fails" (monitoring, Quotas). None of the listed exceptions applies.
# Needs: plain use
# Story: A program writes 9 MB to a temporary file elsewhere in the tree, renames it into a folder with a quota of 1 MB, and then closes it. Nothing is refused,
#   however often it does so.
# Cause: admit_rename (crates/fs/src/quotas.rs) passes the saved item to admit_move, which sees no staged writes.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/project"
must on bergen-1 quota --folder "$B/project" 1MB
program saver
must does saver "f = os.open('$B/new', os.O_WRONLY | os.O_CREAT); os.write(f, os.urandom(9000000))"
! control || must does saver "os.fsync(f)"
does saver "os.rename('$B/new', '$B/project/scan')" >/dev/null
must does saver "os.close(f)"
[ ! -e "$B/project/scan" ] || shows "the move was let through, and $(on bergen-1 quota)"
holds
