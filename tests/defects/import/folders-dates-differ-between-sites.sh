#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A folder of 2009 is brought in by each of several programs. It must have that date at the vessel too, where its bytes land
#   after its names, and again after a restore. Once a name comes or goes in it, no site may show 2009.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must mkdir -p "$T/old/hull"
for n in 1 2 3; do head -c 300K /dev/urandom >"$T/old/hull/$n.dwg"; done
must find "$T/old" -exec touch -d '2009-05-05 12:00' {} +
dated() {
    local year=$1 site folder; shift
    settle
    for site in "$B" "$S"; do for folder in "$@"; do
        [ "$(date -r "$site/$folder" +%Y)" = "$year" ] || shows "${site##*/}/$folder is dated $(date -r "$site/$folder"), not $year"
    done; done
}
must on bergen-1 import "$T/old" --to import
must cp -a "$T/old" "$S/cp"
must rsync -a "$T/old/" "$B/rsync"
must mkdir "$B/tar"; tar c -C "$T/old" . | must tar x -C "$B/tar" || exit
dated 2009 {import,cp,rsync,tar}{,/hull}

must rm -r "$B/tar" "$B/import/hull/1.dwg"
must cp -p "$T/old/hull/1.dwg" "$S/cp/hull/4.dwg"
must mv "$S/rsync/hull/1.dwg" "$S/rsync/hull/4.dwg"
dated "$(date +%Y)" {import,cp,rsync}/hull

must on bergen-1 import "$T/old" --to import
must rsync -a "$T/old/" "$B/rsync"
must on skarv-1 restore "$S/tar"
dated 2009 {import,rsync,tar}{,/hull}
holds
