#!/bin/bash
# Harm: access widened; a confirmed change is lost
# Promise: a change of attributes that shuts anybody out shows on every node when it returns (semantics.md); P2, P164
# Needs: two nodes of a site, and two calls within 0.2 s. It holds at ffea39cb
# Story: A program makes a file and sets its mode to 644, as `tar` and `install` do. When that has returned, the file is closed to others on
#   another node, by `chmod 600`, which returns too. The file ends with mode 644, for good.
# Cause: crates/fs/src/open/riders.rs: the deferred change is sent with the save, after the later one, whatever has happened to the attributes since.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must python3 -c 'import os, sys, time
one, other, pause = sys.argv[1:]
for count in range(5):
    file = os.open(f"{one}/bid-{count}", os.O_CREAT | os.O_WRONLY, 0o644)
    os.fchmod(file, 0o644)
    time.sleep(int(pause))
    os.chmod(f"{other}/bid-{count}", 0o600)
    os.write(file, b"secret")
    os.close(file)' "$(mnt bergen-1)" "$(mnt bergen-2)" "$(control && echo 2 || echo 0)"
must on bergen-1 wait
for file in "$(mnt bergen-3)"/bid-*; do
    as 7002 grep -qs secret "$file" && shows "the last chmod was to 600, but the mode is $(stat -c %a "$file"), and another user reads the file"
done
holds
