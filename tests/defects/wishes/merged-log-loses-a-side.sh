#!/bin/bash
# Harm: lost save
# Needs: ordinary use
# Story: Sites have appended to one log at once. An engineer adds the copies to the log with `cat` and `>>`, and deletes them. The append went
#   to his site's own side, which was one of those copies and took the name. So he deleted the office's lines, which he had never copied.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terne
B=$(mnt bergen-1) S=$(mnt skarv-1)
for log in two three; do must save "$B/$log" heading; done
settle
must lab cut skarv
must lab cut terne
for log in two three; do
    echo bergen >>"$B/$log"
    echo skarv >>"$S/$log"
done
echo terne >>"$(mnt terne-1)/three"
is_committed() { on bergen-1 status "$B/$1" | grep -q ': committed'; }
for log in two three; do must within 60 is_committed "$log"; done
must lab heal
settle

cat "$S/two (conflict from skarv"* >>"$S/two" || untried "there is no copy"
cat "$S/three (conflict from terne"* >>"$S/three" || untried "there is no copy"
cat "$S/three (conflict from skarv"* >>"$S/three"
must rm "$S"/*conflict*
settle
[ "$(xargs <"$B/two")" = "heading bergen heading skarv" ] || shows "of two sides there is left: $(xargs <"$B/two")"
[ "$(xargs <"$B/three")" = "heading bergen heading terne heading skarv" ] || shows "of three sides there is left: $(xargs <"$B/three")"
holds
