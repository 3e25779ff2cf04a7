#!/bin/bash
# Harm: wrong answer
# Promise: P10 (no passing empty file), P52
# Needs: plain use. One crash makes it last.
# Story: What is left of rename-before-close-empties-the-file. The temporary file is made by `mktemp`, which closes it. A program then opens it, writes it,
#   patches its header, and renames it over a drawing before it closes. The other site shows an empty drawing. The node is killed, and the empty one has
#   the name at both sites. In the control the program creates the temporary file itself.
# Cause: crates/fs/src/names/staged.rs saves the bytes as held. The hold's public version is the empty temporary file, and the rename carries that to the name.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull.dwg" "old drawing"
temporary=$B/tmp.own
control || temporary=$(mktemp -p "$B")
settle
program editor
must does editor "file = os.open('$temporary', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(file, b'... drawing'); os.pwrite(file, b'new', 0)"
must does editor "os.rename('$temporary', '$B/hull.dwg')"
within 8 test ! -s "$S/hull.dwg"
early=$(cat "$S/hull.dwg")
must lab kill bergen-1
must lab start bergen-1
settle
late=$(cat "$B/hull.dwg")
[[ $early == *drawing && $late == *drawing ]] || shows "the other site read '$early', and after the crash the drawing has '$late'"
holds
