#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program of root's opens the public `report` with `O_PATH` and checks its owner, as tools do to be safe from races. At another site a different user's
#   private file is moved over the name. The program then sets the mode through its descriptor, and that private file becomes readable by all, at every site.
#   On a local disk the change goes to the file that was opened. semantics.md says that a call does not go to a new version with another owner or mode.
# Cause: crates/fs/src/attributes/mod.rs, `next_version_with_same_access`, lets root's change go to whatever has the name, however long ago the lookup was.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/report" public
must save "$B/salaries" secret
must chown 1001:1001 "$B/salaries"
must chmod 600 "$B/salaries"
settle
program tool
flag=O_PATH; ! control || flag=O_RDONLY
must does tool "file = os.open('$S/report', os.$flag); assert os.fstat(file).st_uid == 0"
must mv "$B/salaries" "$B/report"
settle
does tool "os.chmod('/proc/self/fd/%d' % file, 0o644)"
settle
said=$(as 1002 cat "$B/report" 2>&1)
[ "$said" != secret ] || shows "anybody can read the private file: $(stat -c '%u %a' "$B/report")"
holds
