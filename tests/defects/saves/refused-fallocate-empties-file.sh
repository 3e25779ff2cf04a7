#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A program empties a drawing and asks for room for the new version, which the disk has not got. It closes the file, and the drawing is empty.
. "$(dirname "$0")/../lib.sh"

up <<E2
[[site]]
name = "bergen"
disk_mib = 256
E2
M=$(mnt bergen-1)
must save "$M/hull.dwg" "a month of work"
program cad
must does cad "f = os.open('$M/hull.dwg', os.O_WRONLY | os.O_TRUNC)"
does cad "os.posix_fallocate(f, 0, 1 << 30)" && untried "there was room"
does cad "os.close(f)"
within 30 grep -q "a month of work" "$M/hull.dwg" || shows "the drawing has $(stat -c %s "$M/hull.dwg") bytes"
holds
