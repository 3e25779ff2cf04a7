#!/bin/bash
# Regression: yes. add2bfc0 has undone a part of the fix for mirror-takes-lost-file-for-deleted.
# Harm: lost data
# Promise: P36, P138; moving-in.md: `--compare` "exits 0 only if a pass has nothing left to do". fleet.md: a missing version "is never given up", also once its record is closed.
# Needs: a pack that loses its end
# Story: As mirror-takes-lost-file-for-deleted, but the administrator closes the two records, as `hawser conflicts` advises: the old server still has the files.
#   No pass brings them over again, and `--compare` exits 0, saying that they were deleted and saved in the tree. The control leaves the records open.
# Cause: crates/import/src/mirror/mod.rs takes `lost` from `own_lost_saves`, which for the sake of backups now leaves out those whose record is closed.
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
must python3 -c 'import glob, sys
for pack in glob.glob(sys.argv[1] + "/content/packs/*.pack"):
    data = open(pack, "rb").read()
    for name in sys.argv[2:]: data = data.split(open(name, "rb").read()[1000:1512])[0].ljust(len(data), b"\0")
    open(pack, "r+b").write(data)' "$(data oslo-1)" "$T"/old/*
must lab start oslo; must lab heal
must on oslo-1 wait --allow-missing
for name in new edited; do control || must within 30 on oslo-1 resolve "$(mnt oslo-1)/archive/$name" --dismiss; done
settle

pass || holds "the pass says that something is wrong"
pass --compare || holds "the comparison says that something is wrong"
must on oslo-1 wait --allow-missing
diff -rq "$T/old" "$(mnt oslo-1)/archive" || shows "a pass and the comparison exited 0, and the tree lacks what the source has"
holds
