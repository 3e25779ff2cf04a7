#!/bin/bash
# Harm: unsent work cannot be rescued
# Promise: P116 (`site rescue` archives every file that the primary may lack), P96.
# Needs: plain use
# Story: A vessel's unsent work is a report and a sparse disk image, a few bytes in all. `site rescue` writes the image's holes out as zeros, fills the stick,
#   and deletes the archive. Nothing is rescued, and a retired site refuses to remove the image. In the control the image has no hole.
# Cause: crates/node/src/control/rescue.rs, `Archive::add`, sends every byte, though `import` reads sparse entries. Nor does crates/hawser/src/fleet.rs leave holes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1)
settle; must lab cut skarv
must save "$S/report" "three weeks of work"
must save "$S/logger.img" boot
control || must truncate -s 200M "$S/logger.img"
mkdir "$T/stick"
if ! unshare --mount sh -c "mount -t tmpfs -o size=32m none '$T/stick' && exec '$HAWSER' site rescue '$T/stick/rescued.tar' --data '$(data skarv-1)'" 2>"$T/said"; then
    grep -q 'No space left' "$T/said" || untried "$(cat "$T/said")"
    shows "a few bytes of unsent work do not fit in 32 MiB, and nothing is rescued"
fi

# More stretches than one header lists, and an end that is no whole block.
for at in 10 20 30 40 50 210; do must dd if="$S/report" of="$S/logger.img" bs=1M seek=$at conv=notrunc,fsync; done
must on skarv-1 site rescue "$T/rescued.tar"
must on bergen-1 import - --to rescued <"$T/rescued.tar"
tar -xOf "$T/rescued.tar" logger.img | cmp - "$S/logger.img" || shows "tar reads another image"
cmp "$(mnt bergen-1)/rescued/logger.img" "$S/logger.img" || shows "an import reads another image"
holds
