#!/bin/bash
# Harm: a file that is a mixture of two versions
# Needs: a program that keeps a file open, without a lock
# Story: A program has synced all its writes, and keeps the file open. A restore to a time must leave it out, as the next write relies on them.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
init_lone_node
must start_lone_node
cd "$M" || exit 2
must save file old-version
mark
program writer
must does writer 'held = os.open("file", os.O_WRONLY); os.write(held, b"first,"); os.fsync(held)'
control || "$HAWSER" restore file --at "$before" --yes >/dev/null 2>&1
must does writer 'os.write(held, b"second"); os.close(held)'
[ "$(cat file)" = first,second ] || shows "the file holds $(cat file)"
holds
