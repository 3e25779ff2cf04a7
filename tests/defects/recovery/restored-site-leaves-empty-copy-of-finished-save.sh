#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a cut link
# Story: The primary's disk is copied while `command > plan.dwg` has only emptied the drawing. The save is finished, and a vessel gets it. The primary is
#   restored from the copy while it is cut off, and takes the emptied file for a crash's. An empty conflict copy stays at every site. Breaks P10 and P20.
#   A report that was half written at that moment leaves a copy too.
# Cause: see journal/bugs/restored-site-leaves-empty-copy-of-finished-save.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in plan.dwg report kept.dwg; do must save "$B/$name" old; done
settle
node=$(pgrep -f "serve --data $(data bergen-1) ") || untried "the node's process was not found"
program shell
must does shell "import signal
def redirect(name):
    opened = os.open('$B/' + name, os.O_WRONLY | os.O_TRUNC); output = os.dup(opened); os.close(opened); return output
report, kept = map(redirect, ['report', 'kept.dwg'])
for file in report, kept: os.write(file, b'half'); os.close(os.dup(file))"
for name in report kept.dwg; do must within 30 is_known_unfinished bergen-1 "$B/$name"; done
# The node stops at once, since after a second it would know that this close was not the last.
must does shell "plan = redirect('plan.dwg'); os.kill($node, signal.SIGSTOP)"
must lab snapshot bergen backup
must lab resume bergen
must does shell "for file in plan, report, kept: os.write(file, b' new'); os.close(file)"
settle
control || must lab cut bergen
must lab roll-back bergen backup
must lab start bergen
has_logged() { on bergen-1 status "$B/$1 ("* | grep -q committed; }
if ! control; then
    must within 60 has_logged report
    must within 60 has_logged kept
    # What somebody has made their own stays.
    must mv "$B/kept ("* "$B/mine"
fi
must lab heal
settle
settle
[ "$(cat "$S/plan.dwg" "$S/report" "$S/kept.dwg")" = " newhalf newhalf new" ] || shows "the finished saves do not have their names"
control || [ -e "$S/mine" ] || shows "a copy that somebody had renamed is gone"
for top in "$B" "$S"; do
    [ "$(find "$top" -name '* (*' | wc -l)" = 0 ] || shows "copies have stayed: $(ls -m "$top")"
done
holds
