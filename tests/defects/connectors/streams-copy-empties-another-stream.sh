#!/bin/bash
# Regression: of f4a57ca6.
# Harm: a save that used to fit is refused, and leaves its stream empty.
# Promise: P39
# Needs: two sites, one cut, and streams of 40 kB
# Story: A file has two streams. Two sites save one of them, which leaves a copy. A client then saves the other a little longer, is told
#   that the disk is full, and its old content is gone. In the control only one site saves.
# Cause: `keep_copy` (crates/model/src/xattr_change.rs) takes from the 128 KiB that programs may set.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
fill() { setfattr -n "user.DosStream.$2:\$DATA" -v "$(head -c 40000 /dev/zero | tr '\0' "$3")" "$1/plan"; }
must save "$B/plan" first
must fill "$B" notes a
must fill "$B" sketch a
settle
must lab cut skarv
must fill "$B" notes b
control || must fill "$S" notes s
must lab heal skarv
settle
must lab share skarv
windows_client
must client_does "cad = Client('127.0.0.1'); file = cad.open('plan:sketch', WRITE, disposition=5)"
client_does "cad.write(file, b'n' * 55000); cad.close(file)" ||
    shows "the save is refused, and the attribute has $(getfattr --absolute-names --only-values -n "user.DosStream.sketch:\$DATA" "$S/plan" | wc -c) bytes"
holds
