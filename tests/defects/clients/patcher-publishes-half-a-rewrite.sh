#!/bin/bash
# Harm: wrong answer
# Promise: P52, P10; docs/semantics.md: "One that only adds to another's unfinished file, or patches it, shares its fate, also with `fsync`"
# Needs: plain use, one node. One crash makes it last.
# Story: A job overwrites a model of 2 MB from its start, as `dd conv=notrunc` does, and has written 1 MB. Another program changes the last byte, and syncs.
#   The other site shows the half under the real name, and after a crash it has the name at both. In the control the other program only syncs.
# Cause: crates/fs/src/open/progress.rs, `speaks_for`: a patcher speaks for whoever began at the top, however much of the file that has overwritten.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must python3 -c "open('$B/model', 'w').write('o' * 2000000)"
settle
program job; program stamper
must does job "file = os.open('$B/model', os.O_WRONLY); [os.write(file, b'N' * 10000) for _ in range(100)]"
must does stamper "file = os.open('$B/model', os.O_RDWR)"
control || must does stamper "os.pwrite(file, b's', 1999999)"
must does stamper "os.fsync(file); os.close(file)"
within 8 grep -q N "$S/model"
early=$(tr -s No <"$S/model")
must lab kill bergen-1
must lab start bergen-1
settle
late=$(tr -s No <"$B/model")
[[ $early$late != *N* ]] || shows "with N for new bytes and o for old, skarv read '$early', and after the crash the model has '$late'"
holds
