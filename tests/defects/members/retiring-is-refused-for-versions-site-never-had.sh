#!/bin/bash
# Harm: lost history, if a version that a full disk has given up is taken to be nowhere else.
# Promise: P38 (retiring a site after `wait`); fleet.md
# Needs: a disk that has been tight
# Story: A vessel runs `wait` and is switched off. Afterwards the office saves and deletes files until its disk gives some up.
#   The office cannot know that the vessel lacks them, so the retirement names them, and needs `--lose-history`. In the control the files are small.
# Cause: an acknowledgement shows what an absent site has, but nothing shows what it lacks.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 300\n[[site]]\nname = "skarv"\n')
B=$(mnt bergen-1)
must on skarv-1 wait
must lab stop skarv
size=50; control && size=1
for _ in $(seq 6); do
    must dd if=/dev/urandom of="$B/scratch" bs=1M count="$size" conv=fsync
    sleep 2.5
    must rm "$B/scratch"
done
if control; then
    on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
    holds
fi
on bergen-1 site retire skarv --yes >"$T/said" 2>&1 && shows "no site within reach has the old versions, and the vessel was retired without a question"
grep -q 'among them: an old version of scratch$' "$T/said" || shows "the refusal does not name just those versions: $(cat "$T/said")"
on bergen-1 site retire skarv --lose-history --yes >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
holds
