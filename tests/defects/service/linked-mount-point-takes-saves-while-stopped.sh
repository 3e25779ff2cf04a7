#!/bin/bash
# Harm: a save that is in no tree
# Promise: P175 (while the service is stopped, not even root can save into the bare mount point).
# Needs: HAWSER_MOUNT names a symbolic link, such as /srv/hawser -> /data/ships
# Story: The node serves through the link as it should. But the unit's `chattr +i` fails on a link, and the unit ignores that. While the service is stopped,
#   a job's save succeeds, in the bare directory, and the next start hides it. The unit's own ExecStartPre line is run here, without systemd.
# Cause: debian/hawser.service gives `chattr` the path as it was typed.
# Remedy: Resolve the link first, or refuse to start.
. "$(dirname "$0")/../lib.sh"

unit=${HAWSER_UNIT:-$(dirname "$0")/../../../debian/hawser.service}
before=$(sed -n 's/^ExecStartPre=[-+!]*//p' "$unit" | sed 's/\$\$/$/g')
[ "$before" ] || untried "the unit has no ExecStartPre"
init_lone_node
trap 'kill_lone_node; chattr -i "$T/ships" "$M" 2>/dev/null; finish' EXIT
must mkdir "$T/ships"
must chattr +i "$T/ships"; must chattr -i "$T/ships"
control || must ln -s ships "$M"

HAWSER_MOUNT=$M sh -c "$before" 2>/dev/null
start_lone_node || holds "the node refuses that mount point"
kill "$NODE_PID"; wait "$NODE_PID"
save "$M/report" x 2>/dev/null && shows "a save into the bare mount point succeeded while the node was stopped"
holds
