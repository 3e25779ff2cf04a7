#!/bin/bash
# Harm: lost data
# Promise: P28 (a restore brings back what is in the backup)
# Needs: a backup of a busy site, a slow link, and a lost disk
# Story: A vessel's disk is copied while a logger has its file open. The logger goes on and closes it. Later the file is rotated: renamed to log.1, with a new
#   one under its name. The office hears of all that, but the disk is lost before the bytes arrive. The vessel is restored from the copy, which has all that
#   is left of the log. It gives log.1 up as missing, and drops those bytes. In the control the log is not rotated.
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
must mkdir "$S/engine"
settle
# An open file stays a draft for as long as the backup takes.
program logger
must does logger "log = '$S/engine/log'; f = os.open(log, os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'confirmed'); os.close(os.dup(f))"
must lab snapshot skarv backup
# This takes the link over four minutes.
must does logger "os.write(f, os.urandom(32 << 20)); os.close(f)"
is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
must within 60 is_incoming
control || must does logger "os.rename(log, log + '.1'); f = os.open(log, os.O_WRONLY | os.O_CREAT); os.write(f, b'next day'); os.close(f)"
# Once the office has a later note, it has heard of the rotation.
sleep 2.5
must save "$S/note" later
must within 90 test -e "$B/note"
must lab roll-back skarv backup
must lab start skarv
is_given_up() { on skarv-1 conflicts | grep -q lost-save; }
within 90 is_given_up
settle
settle
grep -rq confirmed "$B" || shows "the office lacks the save that only the backup had, and the vessel has [$(ls -m "$S/engine")]"
holds
