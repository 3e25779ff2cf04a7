#!/bin/bash
# Harm: people get in who should not
# Needs: ordinary use
# Story: A program has saved a file through a duplicate, and keeps it open. A `hawser wait` fetches it under the marked name. Its owner then moves the file into a private folder.
#   Nobody else may read those bytes any more, under any name. In the control the program has closed the file before the wait.
# Cause: the marked file is a second file, which follows the first one only when that is next shared.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program job
must does job "file = os.open('$B/wages', os.O_WRONLY | os.O_CREAT); os.fchmod(file, 0o644); os.write(file, b'secret'); os.close(os.dup(file))"
! control || must does job "os.close(file)"
must on skarv-1 wait
is_read() { as 7001 grep -qs secret "$B"/wages* "$S"/wages*; }
must is_read
must mkdir -m 700 "$B/private"
must mv "$B/wages" "$B/private/"
must on skarv-1 wait
! is_read || shows "another user still reads it: $(cd "$B" && stat -c '%a %n' wages* | xargs -d '\n')"
has_them() { for top in "$B" "$S"; do [ "$(cat "$top/$1"*)" = secret ] || return; done; }
control || has_them "private/wages (unfinished" || shows "what the wait had fetched has not moved along: $(ls -m "$S/private")"
control || must does job "os.close(file)"
settle
has_them private/wages || shows "the finished file is not alone: $(ls -m "$B/private" "$S/private")"
holds
