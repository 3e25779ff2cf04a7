#!/bin/bash
# Harm: a save never leaves its site
# Needs: one fault, and one vessel at sea
# Story: A vessel saves a model of over 16 MiB, and is restored from a backup before the bytes have crossed the link. The crew saves the model
#   again. That save never reaches the office, although the link is up and idle, for as long as any other vessel is at sea: up to three
#   weeks with its only copy aboard. README: sites trade their changes whenever they can reach each other. P28, P17.
# Cause: crates/wan/src/fetch/job.rs, `Wanted::key`: there is one job for each file and author, but the lost save and the new one are two forks
#   by one author. `take_on` (puller/admit.rs) always takes the lost one first and only marks it `outdated` for the other. Nobody has it,
#   so `give_up` starts over with the same one. It is abandoned only once every member has spoken.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv tern
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/model" first
settle
must lab stop skarv; must lab snapshot skarv backup; must lab start skarv
must lab cut tern

if ! control; then
    must lab reshape skarv --rate-mbit 1 --round-trip-ms 100 --loss-percent 0
    head -c 17M /dev/urandom >"$S/model"
    is_announced() { on bergen-1 status "$B/model" | grep -q 'on its way'; }
    must within 30 is_announced
fi
must lab cut skarv; must lab roll-back skarv backup; must lab start skarv
must lab reshape skarv --rate-mbit 100 --round-trip-ms 100 --loss-percent 0
yes again | head -c 17M >"$T/again"
must dd if="$T/again" of="$S/model" bs=1M conv=fsync
must lab heal skarv; must lab cut tern

has_arrived() { local file; for file in "$B"/model*; do cmp -s "$T/again" "$file" && return; done; false; }
within 30 has_arrived && holds "the new save is at bergen"
shows "after 30 s on an idle link bergen lacks the new save: $(on bergen-1 status | grep -m 1 'Held up')"
