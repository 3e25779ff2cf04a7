#!/bin/bash
# Harm: a broken file takes a whole one's name at every site
# Promise: a rewrite that a quota refuses leaves the old version (monitoring.md, Quotas); P54, P52
# Needs: plain use, a quota
# Story: awk, a script and Python's zipfile each rewrite a file with more than the quota allows, and are refused. Each then writes a few last bytes
#   (a newline, a footer, the archive's directory), which fit. The close succeeds, and the stump replaces the whole version, with no copy.
# Cause: crates/fs/src/open/progress.rs, `note_outcome`: any write that covers the first byte of the refused one has "made it good", however short it is.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/scans"
must on bergen-1 quota --folder "$B/scans" 1MB
seq 400000 >"$T/large"
seq 20000 >"$T/old"

by_cat() { cat "$T/large" >"$1"; }
by_awk() { awk 1 "$T/large" >"$1"; }
by_script() { { echo header; cat "$T/large"; echo footer; } >"$1"; }
by_zipfile() { python3 -c 'import sys, zipfile
with zipfile.ZipFile(sys.argv[1], "w") as archive: archive.writestr("scan", b"x" * 3000000)' "$1"; }

ways=(by_awk by_script by_zipfile) broken=
control && ways=(by_cat)
for way in "${ways[@]}"; do
    must dd if="$T/old" of="$B/scans/$way" bs=1M conv=fsync
    "$way" "$B/scans/$way" 2>"$T/said"
    grep -q "quota exceeded" "$T/said" || untried "$way was not refused"
    within 3 cmp "$T/old" "$B/scans/$way" || broken+=" $way ($(stat -c %s "$B/scans/$way") bytes)"
    must rm "$B/scans/$way"
done
[ -z "$broken" ] || shows "a refused rewrite has replaced the old version:$broken"
holds
