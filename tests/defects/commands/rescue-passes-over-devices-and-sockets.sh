#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: A vessel has made a device and a socket. The archive must have the one, and the command must name the other. In the control there is no socket.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab cut skarv
must mknod "$S/gauge" c 240 300
control || must python3 -c "import os, stat; os.mknod('$S/plug', stat.S_IFSOCK | 0o600)"
said=$(on skarv-1 site rescue "$T/rescued.tar" 2>&1); status=$?
must on bergen-1 import - --to rescued <"$T/rescued.tar"
[ "$(stat -c '%F %t %T' "$B/rescued/gauge")" = "character special file f0 12c" ] || shows "the device is not in the archive"
control || [[ $status = 1 && $said = *plug* ]] || shows "the socket is left out, and rescue exits with $status: $said"
holds
