#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: The node runs with --user, in a fleet that ignores case. A user renames `hull` to `HULL`. The call succeeds and changes nothing. Breaks P2.
# Cause: as in service-spoils-appends.
. "$(dirname "$0")/../lib.sh"

up < <(printf 'case_insensitive = true\n[[site]]\nname = "bergen"\n')
control || as_service bergen-1
M=$(mnt bergen-1)/project
must install -d -o 7001 "$M"
must as 7001 touch "$M/hull"
must as 7001 /usr/bin/python3 -c "import os; os.rename('$M/hull', '$M/HULL')"
[ "$(ls "$M")" = HULL ] || shows "the file is still called $(ls "$M")"
holds
