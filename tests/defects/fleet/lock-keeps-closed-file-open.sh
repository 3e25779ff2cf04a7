#!/bin/bash
# Harm: security
# Promise: P26; semantics.md, Locks and other sites ("changes of attributes alone go through").
# Needs: plain use
# Story: A program at Bergen has a shared lock on a file. The vessel saves it, and later closes it with `chmod 600`. Anybody at Bergen can still open and
#   read it for as long as the lock lasts. In the control the vessel only runs `chmod`.
# Cause: crates/tree/src/shown/frozen.rs: `freeze` lets attributes through only if the file is not frozen yet. Frozen faces keep theirs. By reading.
# Remedy: let a change of rights reach frozen faces.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/wages.ods" secret; settle
program holder
must does holder "import fcntl; file = open('$B/wages.ods'); fcntl.flock(file, fcntl.LOCK_SH)"
control || must save "$S/wages.ods" "another secret"
must on skarv-1 wait
must as 1002 cat "$B/wages.ods"
must chmod 600 "$S/wages.ods"
must on skarv-1 wait
is_closed() { ! as 1002 cat "$B/wages.ods"; }
within 10 is_closed || shows "10 s after the chmod was committed, anybody opens the file at bergen, where its mode is $(stat -c %a "$B/wages.ods")"
holds
