#!/bin/bash
# Harm: a leak
# Needs: an administrator's command
# Story: A backup is restored beneath a folder whose default access list admits Ola. He still cannot read a file that was closed to him.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
must save "$M/tender" secret; must chmod 640 "$M/tender"; must save "$M/notice" public
works backup create "$T/b" --data "$D"
must mkdir "$T/shared"; must setfacl -d -m u:7001:rwx "$T/shared"
works backup restore "$T/b" --to "$T/shared/out"
must as 7001 cat "$T/shared/out/notice"
! as 7001 cat "$T/shared/out/tender" || shows "Ola can read the tender"
works backup restore "$T/b" --to "$M/out"
holds
