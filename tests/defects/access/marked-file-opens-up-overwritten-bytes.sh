#!/bin/bash
# Harm: people get in who should not
# Needs: ordinary use
# Story: A program has saved a private file through a duplicate, and keeps it open. A `hawser wait` fetches it under the marked name. The program writes
#   over the secret, and then opens the file up. Nobody else may read the secret, under any name. In the control the file stays private.
# Cause: the marked file got every change of the first one's rights, while it had the old bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program job
must does job "file = os.open('$B/wages', os.O_WRONLY | os.O_CREAT, 0o600); os.write(file, b'secret'); os.close(os.dup(file))"
must on skarv-1 wait
must grep -qs secret "$S"/wages*
must does job "os.pwrite(file, b'public', 0)"
control || must chmod 644 "$B/wages"
! as 7001 grep -qs secret "$B"/wages* "$S"/wages* || shows "another user reads it: $(cd "$B" && stat -c '%a %n' wages* | xargs -d '\n')"
holds
