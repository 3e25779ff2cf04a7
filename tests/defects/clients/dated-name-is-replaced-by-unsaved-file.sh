#!/bin/bash
# Harm: lost data
# Promise: P6, P52, P1
# Needs: a full disk
# Story: A job writes report.csv, and gives it the day's name, report-20270109.csv, before it closes it. The disk is full, so the bytes cannot be saved.
#   The rename succeeds all the same, and the morning's report is replaced by an empty file. So it is if the job appends, or if it removes the old report first.
#   The writes were accepted, so the renames and closes must succeed, with all the bytes. In the control the name has no date.
# Cause: crates/fs/src/names/staged.rs, `needs_all_bytes` takes it for a log that is whole without its last lines, though it has no saved byte.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 128\n')
B=$(mnt bergen-1) DISK=$HAWSER_LAB/nodes/bergen-1/disk day=20270109
! control || day=today
for name in report survey; do must save "$B/$name-$day.csv" "the morning's $name"; done
[ -n "${YOUNG:-}" ] || settle
program job
must does job "report = os.open('$B/report.csv', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(report, os.urandom(3500000))
survey = os.open('$B/survey.csv', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(survey, os.urandom(3500000))"
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
must within 20 fill
must does job "os.unlink('$B/survey-$day.csv')"
for name in report survey; do does job "os.rename('$B/$name.csv', '$B/$name-$day.csv')" || shows "the $name's rename was refused"; done
for name in report survey; do does job "os.close($name)" || shows "the $name's close was refused"; done
for name in report survey; do
    size=$(wc -c <"$B/$name-$day.csv")
    [ "$size" = 3500000 ] || shows "the rename succeeded, and $name-$day.csv has $size of 3500000 bytes"
done
! save "$B/probe" probe 2>/dev/null || untried "the disk was not full"
holds
