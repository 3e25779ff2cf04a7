#!/bin/bash
# Harm: a sound bundle does not deliver its files, however often its disks are applied together
# Promise: P144 (an interrupted export carries on), P145 (`apply` uses what is sound), P143.
# Needs: one power loss
# Story: A vessel's export has filled two disks when the power fails. It carries on with a third, under the second's part number.
#   Ashore, `apply` takes the third for done, and skips it each time. In the control the vessel's disk is flushed before the power fails.
# Cause: crates/bundle/src/notes.rs, `save`, does not sync, and comes after the part is finished. apply.rs knows the parts that are `done` by their file names alone.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\ndisk_mib = 200\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab cut skarv
must mkdir "$T/survey"
head -c 20M /dev/urandom | split -b 8K -a 4 - "$T/survey/"
must on skarv-1 import "$T/survey" --to survey
fill() { on skarv-1 bundle export "$T/disk$1" --limit "$2" 2>&1 | grep -q "next disk"; }
must fill 1 8
must sync -f "$(data skarv-1)"
must fill 2 8
! control || must sync -f "$(data skarv-1)"
must lab power-loss skarv-1
must lab start skarv-1
must fill 3 14
must on skarv-1 bundle export "$T/disk4"
for _ in 1 2; do on bergen-1 bundle apply "$T"/disk?; status=$?; done
lacking=$(diff -rq "$S/survey" "$B/survey" | wc -l)
[ "$lacking" = 0 ] || shows "all four disks were applied twice, the last time with exit $status, and $lacking files are lacking"
must test -d "$B/survey"
holds
