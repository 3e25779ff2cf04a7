#!/bin/bash
# Harm: people get in who should not
# Needs: ordinary use, two sites
# Story: A program at the office has saved a file through a duplicate, and keeps it open. A `hawser wait` fetches that under the marked name. The owner
#   then closes the file to others at the vessel. Nobody else may read the new bytes there, nor in the office's marked file. The owner must.
# Cause: the marked file was a second file with the first one's rights, and only its own site's calls were repeated on it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/wages" old
must chown 7002 "$B/wages"
must setfacl -m u:7001:r,o::r "$B/wages"
settle
program job
must does job "file = os.open('$B/wages', os.O_WRONLY | os.O_TRUNC); os.write(file, b'secret'); os.close(os.dup(file))"
must on skarv-1 wait
must as 7001 grep old "$S/wages"
must chmod 600 "$S/wages"
as 7002 grep -q secret "$S/wages (unfinished"* || shows "the owner cannot read what the wait has fetched"
! as 7001 grep -qs secret "$B/wages (unfinished"* "$S"/wages* || shows "another user still reads it: $(cd "$S" && stat -c '%a %n' wages* | xargs -d '\n')"
# A wait at the office would last until the program lets go.
is_closed() { ! as 7001 grep -qs secret "$B"/wages* "$S"/wages*; }
within 60 is_closed || shows "another user still reads the open file at the office"
must does job "os.close(file)"
must on bergen-1 wait; must on skarv-1 wait
is_closed || shows "another user reads it after its save"
holds
