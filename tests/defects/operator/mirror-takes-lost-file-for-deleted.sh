#!/bin/bash
# Harm: lost data
# Promise: P36, P138; moving-in.md: a pass mends what it finds damaged, and `--compare` "exits 0 only if a pass has nothing left to do".
# Needs: a pack that loses its end
# Story: An office mirrors its old server while its link is down. Its disk spoils a new drawing and an edited one before they have left, so both versions are
#   listed as missing. The old server still has them. Yet every later pass brings nothing over, and on the night of the move `--compare` exits 0, saying that
#   one "was deleted in the tree" and the other "was saved in the tree". Nobody did either. `wait` exits 0 too. The control leaves out the damage.
# Cause: crates/import/src/mirror/merge.rs, `merge_file`, mends only a version that is shown. It takes one that is missing for work done in Hawser.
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

pass || holds "the pass says that something is wrong"
pass --compare || holds "the comparison says that something is wrong"
must on oslo-1 wait --allow-missing
diff -rq "$T/old" "$(mnt oslo-1)/archive" || shows "a pass and the comparison exited 0, and the tree lacks what the source has"
holds
