#!/bin/bash
# Harm: wrong answer
# Promise: P20 (no copy without a concurrent change)
# Needs: plain use, two sites
# Story: An editor reloads the vessel's version while another of its threads is about to write a new file outside the tree. Its save leaves a conflict copy.
# Cause: The new file passed for a backup of what was read, since the whole process's writes were counted (crates/fs/src/editors/rereadings.rs).
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull" first; settle
program editor
must does editor "import threading; open('$B/hull').read()"
must save "$S/hull" "at sea"; settle
must within 60 grep -q sea "$B/hull"
control || must does editor "export = open('$T/export', 'w')"
must does editor "text = open('$B/hull').read()"
control || must does editor "other = threading.Thread(target=lambda: (export.write('x' * 1000), export.close())); other.start(); other.join()"
must does editor "with open('$B/hull', 'w') as file: file.write(text + 'edited')"
settle
[ "$(ls "$B")" = hull ] || shows "an editor that had reloaded has left: $(ls -m "$B")"
holds
