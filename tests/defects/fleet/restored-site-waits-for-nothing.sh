#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: The primary is restored from a backup with its link up, and `hawser wait` is run before work begins, as docs/site.md says. It exits with 0
#   while the tree is still the backup's: the files that were committed since, and that skarv holds, come only later. Whoever then works, or copies
#   the tree, does so on the old one. WHO=skarv restores the other site, which had made directories.
# Cause: crates/wan/src/wait/mark.rs, `take`: a site's mark names only its own entries, and the restored site's own mark is what it still remembers. So
#   nobody's mark covers the entries that it has forgotten.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 600 }\n' bergen skarv)
who=${WHO:-bergen}; M=$(mnt $who-1)
must save "$M/old" x; settle
must lab stop $who; must lab snapshot $who backup; must lab start $who
if [ $who = bergen ]; then for i in $(seq 20); do must save "$M/hull-$i.dwg" "$i"; done
else must mkdir $(head -c 150000 /dev/urandom | od -An -tx1 -w50 | tr -d ' ' | sed "s|^|$M/|"); fi
settle
had=$(ls "$M" | wc -l)
if control; then must lab kill $who; else must lab roll-back $who backup; fi
launch $who-1
must within 30 on $who-1 status
must on $who-1 wait --timeout 60
has=$(timeout 20 ls "$M" | wc -l)
[ "$has" = "$had" ] && holds
shows "hawser wait exited with 0, and $who shows $has of the $had names that had been committed"
