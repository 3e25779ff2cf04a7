#!/bin/bash
# Harm: saves never leave their site
# Needs: one fault
# Story: The primary's disk fills, so it soon takes no more entries. Two other offices have room and a good link, but from then on nothing that is saved at
#   one reaches the other, until somebody frees the primary's disk. With the primary switched off they share as ever. README: sites trade their
#   changes whenever they can reach each other. P33; the brief allows a delay only while a site is cut off.
# Cause: crates/replica/src/exchange/mod.rs, `poll_message`: two sites that both reach the primary are `quiet`, and `reaches_primary` goes by the link
#   alone. The primary's link is well while it waits in `wait_for_room_for` (crates/site/src/bytes/room.rs), or for a disk that hangs.
. "$(dirname "$0")/../lib.sh"

up <<<$'[[site]]\nname = "bergen"\ndisk_mib = 256\n[[site]]\nname = "oslo"\n[[site]]\nname = "tromso"'
O=$(mnt oslo-1) R=$(mnt tromso-1)
settle
disk=$(data bergen-1)/..
must fallocate -l $(($(df -B1 --output=avail "$disk" | tail -n 1) - (14 << 20))) "$disk/other"
control && must lab stop bergen
# Ordinary work, a little more than the few entries that a full disk still takes.
for round in 1 2 3 4; do
    must python3 -c "import os
for n in range(500): os.mkdir('$O/%s-$round-%d' % ('hull' * 40, n))"
done
must save "$O/plan.dwg" "a day of work"
within 30 grep -q work "$R/plan.dwg" && holds "tromso has the save"
shows "after 30 s tromso lacks oslo's save; oslo says: $(on oslo-1 status | grep 'tromso\|Held up' | tr -s ' \n' ' ')"
