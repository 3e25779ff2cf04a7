#!/bin/bash
# Harm: refused calls
# Promise: P174, P234
# Needs: a node of 0.3.0 on which the new packages have been installed
# Story: Installing restarts nothing, so Samba loads the new module for each new client while the old node still runs. No client can connect to the share,
#   and `hawser status` raises no alarm. In the control the node has been restarted.
# Cause: the module speaks only protocol 2 (samba/vfs_hawser.c), and 0.3.0 only protocol 1.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/runbooks/releases.bash
. "$(dirname "$0")/releases.bash"

sites_of_last_release bergen
if control; then upgrade bergen-1; fi
must lab share bergen
echo drawing >"$T/hull"
uploads() { lab exec bergen smbclient //10.42.1.1/tree -U root%root -c "put $T/hull hull" >"$T/said" 2>&1; }
has_uploaded_or_is_refused() { uploads || grep -q "speaks protocol" "$(log bergen-1)"; }
must within 120 has_uploaded_or_is_refused
grep -qsx drawing "$(mnt bergen-1)/hull" || shows "the client is told: $(tail -n 1 "$T/said")"
holds
