#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program has copied a log to its end with `copy_file_range`. Its node is cut off, and another node appends a line. The program's next
#   call waits until the node is back, and then says that there is no more. The call after that has the line. Breaks P8.
# Cause: the kernel cuts the length to its own idea of the size before it asks anybody.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-2)/log" first
program copier
must does copier "log = os.open('$(mnt bergen-3)/log', os.O_RDONLY); copy = os.open('$(mnt bergen-3)/copy', os.O_WRONLY | os.O_CREAT)"
must does copier "os.copy_file_range(log, copy, 100)"
control || { must lab cut bergen-3 bergen-1; must lab cut bergen-3 bergen-2; }
must sh -c "echo second >>'$(mnt bergen-2)/log'"
heal_soon() { sleep 2; lab heal; }
beside heal_soon >/dev/null 2>&1
does copier "assert os.copy_file_range(log, copy, 100)" || shows "the line was not copied"
holds
