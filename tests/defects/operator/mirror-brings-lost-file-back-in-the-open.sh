#!/bin/bash
# Regression: yes, of the fix for mirror-takes-lost-file-for-deleted.
# Harm: a file that the source has put away is open to all, for good
# Promise: P36; moving-in.md: "Each pass brings over the edits, renames, deletes and rights", and `--compare` "exits 0 only if a pass has nothing left to do".
# Needs: a pack that loses its end
# Story: As mirror-takes-lost-file-for-deleted, but the source then moves the files into a private folder. The next pass brings the new one back at its old, public
#   name. No pass moves it, and `--compare` exits 0, saying that it "was moved in the tree". The control leaves out the damage.
# Cause: crates/import/src/mirror/merge.rs, `follow_move`, remembers the move as done if the file is not shown. Only afterwards does `step_for_file` land it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
pass() { on oslo-1 import "$T/old" --to archive --mirror "$@"; }
mkdir "$T/old"; echo "last year's" >"$T/old/edited"
must pass; settle
must lab cut oslo
for name in new edited; do head -c 1M /dev/urandom >"$T/old/$name"; done
must pass
must lab stop oslo
control || must python3 -c 'import glob, os, sys
for pack in glob.glob(sys.argv[1] + "/content/packs/*.pack"):
    data = open(pack, "rb").read()
    for name in sys.argv[2:]:
        sector = open(name, "rb").read()[1000:1512]
        data = data.replace(sector, bytes(512)) if "ONE_SECTOR" in os.environ else data.split(sector)[0].ljust(len(data), b"\0")
    open(pack, "r+b").write(data)' "$(data oslo-1)" "$T"/old/*
beyond_parity "$(data oslo-1)"
must lab start oslo; must lab heal
must on oslo-1 wait --allow-missing

mkdir -m 700 "$T/old/private"; mv "$T/old/new" "$T/old/edited" "$T/old/private"
pass || pass || holds "the pass says that something is wrong"
pass --compare || holds "the comparison says that something is wrong"
settle
as 7001 cmp -s - "$(mnt bergen-1)/archive/new" <"$T/old/private/new" && shows "a pass and the comparison exited 0, and anybody reads private/new under its old name"
diff -rq "$T/old" "$(mnt oslo-1)/archive" || shows "a pass and the comparison exited 0, and the tree differs from the source"
holds
