#!/bin/bash
# Harm: wrong answer
# Needs: two sites that put equal files under one name
# Story: Two programs on one node have a merged file open, under its two numbers. One is half way through a rewrite, of which a part has been
#   saved. The other changes a byte and closes. Other sites then get the half-written file, though its writer still has it open.
# Cause: crates/tree/src/local/save.rs gives all of a node's holds on merged files the number of the latest save, so that its release ends them all.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/template"
must save "$B/template/count" 0
settle
must lab cut skarv
must mv "$S/template" "$S/h-310"
must cp -r "$B/template" "$B/h-310"
open="import fcntl; file = os.open('$B/h-310/count', os.O_RDWR)"
program one; program two
control || must does one "$open"
must lab heal
settle
! control || must does one "$open"
must does two "$open"

must does one "os.ftruncate(file, 0); os.write(file, b' ha'); os.close(os.dup(file)); os.write(file, b'lf'); os.close(os.dup(file))"
must does two "os.pwrite(file, b'#', 0); os.close(file)"
! within 8 grep -q half "$S/h-310/count" || shows "the vessel has \"$(cat "$S/h-310/count")\" while the rewrite goes on"
holds
