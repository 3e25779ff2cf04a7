#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: A script reads a list, and the vessel's version arrives. The script has `touch` and `mv` put an empty file in its place, and appends the new list.
#   The vessel's version is only in the history, with no record. Breaks P4.
# Cause: the file that takes the name was made by a process that has read nothing, and the append comes after the version has gone.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/list" first
settle
program script
must does script "os.chdir('$B'); open('list').read()"
must save "$S/list" "the vessel's"
settle
empty='touch empty; mv empty list'
control && empty='truncate -s 0 list'
must does script "assert not os.system('$empty'); file = open('list', 'a'); file.write('new'); file.close(); os.chdir('/')"
settle
grep -rq "the vessel's" "$B" || shows "the vessel's version is gone, with no copy"
holds
