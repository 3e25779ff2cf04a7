#!/bin/bash
# Harm: lost data
# Promise: P10, P35, P52
# Needs: plain use, on two nodes of a site
# Story: A relative of rename-before-close-empties-the-file. The temporary file is open on one node, and is renamed over the drawing on another.
#   In the second part the writer's node is paused at the time, so its bytes cannot be had. The drawing must never be empty.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/hull.dwg" "old drawing"
program editor
begin() {
    must does editor "file = os.open('$A/$1', os.O_WRONLY | os.O_CREAT); os.write(file, b'$1 drawing')"
    ! control || must does editor "os.close(file)"
}
begin second
must mv "$B/second" "$B/hull.dwg"
grep -q "second drawing" "$B/hull.dwg" || shows "the drawing has '$(cat "$B/hull.dwg")'"
control || must does editor "os.close(file)"

begin third
must lab pause bergen-3
mv "$B/third" "$B/hull.dwg"
found=$(cat "$B/hull.dwg")
must lab resume bergen-3
[[ $found == *drawing ]] || shows "while the writer's node is paused, the drawing has '$found'"
holds
