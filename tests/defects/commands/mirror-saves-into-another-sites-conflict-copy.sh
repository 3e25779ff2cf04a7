#!/bin/bash
# Harm: wrong answer. Nothing is lost.
# Promise: docs/moving-in.md: what is edited at the source and deleted in Hawser "is back". P71, P72 (a copy has its site's last save, and stays).
# Needs: one cut, two sites
# Story: A vessel's edit of a mirrored file has become a conflict copy, and somebody deletes the original. The source edits the file again. The pass does not bring it back,
#   but saves it into the vessel's copy, which then has the old server's bytes under the vessel's name. `--compare` exits 0. In the control the original is not deleted.
# Cause: crates/import/src/mirror/steps.rs, `twin`, takes any side of the object, also a copy that never had the source's bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
pass() { on bergen-1 import "$T/old" --to old --mirror; }
must mkdir "$T/old"
must save "$T/old/hull" first; must pass
settle
must lab cut skarv
must save "$S/old/hull" vessel
must save "$T/old/hull" second; must pass
must on bergen-1 wait --site bergen
must lab heal skarv
settle
copies=("$B"/old/hull\ *)
must grep -qx vessel "${copies[0]}"
control || must rm "$B/old/hull"
must save "$T/old/hull" third; must pass
grep -qsx third "$B/old/hull" || shows "hull is not back, and ${copies[0]##*/} has '$(cat "${copies[0]}")'"
holds
