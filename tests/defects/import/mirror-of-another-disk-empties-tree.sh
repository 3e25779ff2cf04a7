#!/bin/bash
# Harm: lost data
# Needs: an administrator's slip
# Story: An empty disk is mounted where the old server was, and its top has the same inode number. A pass must stop, and remove nothing.
#   The very first pass was made before anything was mounted there, which must not stop the next.
. "$(dirname "$0")/../lib.sh"

sites bergen
must mkdir "$T/old"
trap 'umount -l "$T/old" 2>/dev/null; finish' EXIT
pass() { on bergen-1 import "$T/old" --to old --mirror; }

must pass
must mount -t tmpfs server "$T/old"
must save "$T/old/hull" drawing
pass || shows "a source that had been empty is refused"
must umount -l "$T/old"
must mount -t tmpfs spare "$T/old"
pass 2>&1 | grep -q "is the old server mounted" || shows "the pass did not stop"
[ "$(cat "$(mnt bergen-1)/old/hull")" = drawing ] || shows "the drawing is gone"
holds
