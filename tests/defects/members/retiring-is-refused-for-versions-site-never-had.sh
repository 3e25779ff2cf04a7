#!/bin/bash
# Harm: once the primary has given up any history of its own, no absent site can be retired without `--lose-history`, which also skips the real checks.
# Promise: P38 (retiring a site after `wait`); fleet.md
# Needs: a disk that has been tight
# Story: A vessel runs `wait` and is switched off. Afterwards the office saves and deletes files until its disk gives some up.
#   The vessel cannot have them, yet its retirement is refused. In the control the files are small.
# Cause: crates/wan/src/fetch/history.rs, `has_sole_history`, does not ask whether the absent site ever heard of the version.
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
on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
holds
