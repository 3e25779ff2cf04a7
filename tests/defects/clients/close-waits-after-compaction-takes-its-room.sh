#!/bin/bash
# Harm: a call waits
# Promise: P6
# Needs: a disk that another program has filled
# Story: A logger has written, and has not closed its log, when the disk fills. Another program saves a draft that it had written too, and deletes it.
#   A third is refused, so the node reclaims space. The logger's close then waits until there is room, though room was set aside for it.
#   In the control the draft is not deleted.
# Cause: crates/content/src/reclaim/mod.rs, `compact` closes the pack that is being written, which may be a piece of the grant, and frees the rest of it.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 256\n')
B=$(mnt bergen-1) FILLER=$(data bergen-1)/../filler
head -c 100000 /dev/urandom >"$T/lines"
program logger
program editor
must does logger "log = os.open('$B/log', os.O_WRONLY | os.O_CREAT); os.write(log, open('$T/lines', 'rb').read())"
must does editor "draft = os.open('$B/draft', os.O_WRONLY | os.O_CREAT); os.write(draft, os.urandom(300000))"
dd if=/dev/zero of="$FILLER" bs=1M status=none 2>/dev/null
must does editor "os.close(draft)"
control || must rm "$B/draft"
for _ in 1 2 3; do
    sleep 1
    ! save "$B/probe" probe 2>/dev/null || untried "the disk was not full"
done
beside does logger "os.close(log)"
closing=$!
has_ended_or_waits() { have_ended "$closing" || grep -q "a save is waiting for room" "$(log bergen-1)"; }
must within 60 has_ended_or_waits
grep -q "a save is waiting for room" "$(log bergen-1)" && has_waited=1 || has_waited=
must rm "$FILLER"
wait "$closing" || shows "the close has failed"
cmp -s "$T/lines" "$B/log" || shows "the log has lost its lines"
[ -z "$has_waited" ] || shows "the close waited until the disk had room again"
holds
