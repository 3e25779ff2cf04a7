#!/bin/bash
# Harm: a confirmed append is nowhere
# Promise: P1, P39
# Needs: two writers of one log
# Story: A Windows program adds a line to each of two logs, and then goes back to change that line. On one, a job on another node has got its own line in first.
#   That change must be refused. The other must work.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-2)
must lab share skarv-1
for name in shared own; do must save "$M/$name" old; done
windows_client
must client_does "pc = Client('10.42.1.1'); shared, own = pc.open('shared', WRITE), pc.open('own', WRITE)
for file in shared, own: write_at(pc, file, 4, b'win-1\n')"
must sh -c "echo job-1 >>'$M/shared'"
client_does "assert fails(IO_ERROR, lambda: write_at(pc, shared, 4, b'WIN'))" || shows "a write by an offset that no longer holds was not refused"
must client_does "write_at(pc, own, 4, b'WIN'); write_at(pc, own, 10, b'win-2\n'); pc.close(own); pc.close(shared)"
[ "$(xargs <"$M/shared") / $(xargs <"$M/own")" = "old job-1 win-1 / old WIN-1 win-2" ] || shows "the logs have $(cat "$M"/* | xargs)"
holds
