#!/bin/bash
# Harm: lost data
# Needs: a fleet that has not raised its level
# Story: Below level 5 no record lasts. An editor that has read earlier versions deletes a vessel's drawing, and a directory with another. Each must get one copy,
#   though the editor then fills the first name. Once the level has been raised, a save over an unread version leaves a lasting record.
. "$(dirname "$0")/../lib.sh"
[ -x "${HAWSER_OLD:-}" ] || untried "set HAWSER_OLD to the program of 7106f08"
up --hawser="$HAWSER_OLD" < <(topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
for node in bergen-1 skarv-1; do must lab install $node "$HAWSER"; must lab stop $node; done
for node in bergen-1 skarv-1; do must lab start $node; done
must mkdir "$B/bundle"
for name in hull bundle/part blind; do must save "$B/$name" first; done
settle
program cad
must does cad "for name in 'hull', 'bundle/part': open('$B/' + name).read()"
for name in hull bundle/part blind; do must save "$S/$name" "$name at sea"; done
settle
must does cad "import shutil; os.unlink('$B/hull'); shutil.rmtree('$B/bundle')"
settle
must does cad "with open('$B/hull', 'w') as file: file.write('edited')"
has_copies() { [ "$(grep -rh "at sea" "$S"/*conflict* | sort | xargs)" = "bundle/part at sea hull at sea" ]; }
settle
within 70 has_copies || shows "the vessel has: $(cd "$S" && grep -r .)"

must within 90 on bergen-1 raise-level --yes
settle
must save "$B/blind" ashore
settle
[ "$(lasting skarv-1)" = blind ] || shows "the lasting records are of: $(lasting skarv-1)"
holds
