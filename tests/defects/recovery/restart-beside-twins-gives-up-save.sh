#!/bin/bash
# Harm: lost data
# Needs: a restored backup, the machine that was taken for lost, and a restart of the other site
# Story: Two copies of skarv run, and bergen raises `site-runs-twice`: "none of their saves is given up meanwhile" (docs/operations.md). One has a large save under way.
#   Bergen's node is restarted (NODES=3: only its leader). The save is given up at once and deleted everywhere, though its node is running. P1, P28.
# Cause: crates/wan/src/links/twins.rs: what is known of twins is in the gateway's memory alone, while the copy's word that the save is lost is in the log.
#   So crates/wan/src/fetch/doubt.rs answers in its first round, before any link is up.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = ${NODES:-1}
[[site]]
name = "skarv"
spares = 1
link = { rate_mbit = 2, round_trip_ms = 40 }
END
head -c 6M /dev/urandom >"$T/survey"
settle; must lab stop skarv-1; mkdir -p "$(data skarv-2)"; must cp -a "$(data skarv-1)/." "$(data skarv-2)"; must lab start skarv-1
must lab cut skarv; must cp "$T/survey" "$(mnt skarv-1)/"; sleep 3; must lab kill skarv-1; must lab heal
beside "$HAWSER" lab exec skarv-2 "$HAWSER" serve --data "$(data skarv-2)" --mount "$(mnt skarv-2)" --listen 10.42.2.2:7400 >>"$(log skarv-2)" 2>&1
must within 20 on skarv-2 status
must save "$(mnt skarv-2)/note" later; must on bergen-1 wait --timeout 40
launch skarv-1
is_alarmed() { on bergen-1 status | grep "two copies"; }
must within 30 is_alarmed
must within 40 grep -q "lost saves that it had announced" "$(log skarv-2)"; sleep 2
[ -e "$(mnt bergen-1)/survey" ] && untried "it has arrived already"
leader=$(grep -H "gateway, and opens" "$HAWSER_LAB"/logs/bergen-*.log | sort -t: -k2 | tail -n 1 | grep -o 'bergen-[0-9]' | head -n 1)
control || must lab restart "$leader"

is_given_up() { on bergen-1 conflicts | grep lost-save; }
is_over() { cmp "$T/survey" "$(mnt bergen-1)/survey" || is_given_up; }
must within 100 is_over
is_given_up || holds
sleep 20; cmp -s "$T/survey" "$(mnt bergen-1)/survey" && holds "it came back"
shows "the save was given up while its node was running; that now shows: $(ls "$(mnt skarv-1)" | xargs)"
