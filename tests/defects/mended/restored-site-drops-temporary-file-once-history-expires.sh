#!/bin/bash
# Harm: lost data
# Promise: P28 (a restore brings back what is in the backup)
# Needs: a backup of a busy site, a short retention, a slow link, and a lost disk
# Story: A vessel's disk is copied while an editor writes doc.tmp. Other history expires. The file grows, and is renamed over doc. The office hears of it, but
#   the disk is lost before the bytes arrive. The vessel is restored from the copy, which has all that is left of the save. It gives the save up as missing,
#   and drops those bytes. In the control the fleet keeps its history.
# Cause: see journal/bugs/restored-site-drops-draft-of-rotated-log.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
control || must on bergen-1 retention 0s --yes
must mkdir "$S/reports"
must save "$S/reports/doc" old
settle
# An open file stays a draft for as long as the backup takes.
program editor
must does editor "doc = '$S/reports/doc'; f = os.open(doc + '.tmp', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'confirmed'); os.close(os.dup(f))"
must lab snapshot skarv backup
# The first note is the history that expires. None does once the office waits for bytes.
for note in first second; do
    must save "$S/note" $note
    must within 90 grep -q $note "$B/note"
done
has_expired() { [ "$(on bergen-1 history "$B/note" --json | grep -c '"id"')" = 1 ]; }
control || must within 120 has_expired
# This takes the link over eight minutes.
must does editor "os.write(f, os.urandom(64 << 20)); os.close(f); os.rename(doc + '.tmp', doc)"
is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
must within 60 is_incoming
must lab roll-back skarv backup
must lab start skarv
is_given_up() { on skarv-1 conflicts | grep -q lost-save; }
within 90 is_given_up
settle
settle
grep -rq confirmed "$B" || shows "the office lacks the save that only the backup had, and the vessel has [$(ls -m "$S/reports")]"
holds
