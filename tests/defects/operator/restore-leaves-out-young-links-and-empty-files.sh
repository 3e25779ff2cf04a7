#!/bin/bash
# Harm: a restore leaves things out, and exits 0
# Promise: P32; history.md: "A file that is deleted, replaced or emptied leaves its last save, however briefly it lived", and "If anything is left out, it says what and why".
# Needs: plain use
# Story: A job makes a folder with a drawing, a symbolic link and an empty file, and the folder is removed within 2 s. `restore` brings back only the drawing,
#   and exits 0. In the control the folder lives for 3 s.
# Cause: crates/tree/src/local/last_save.rs keeps a draft's last save only if it has `bytes_apart`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must python3 -c "import os, shutil, time
os.chdir('$B'); os.mkdir('job')
with open('job/rev-b.dwg', 'w') as file: file.write('drawing')
os.symlink('rev-b.dwg', 'job/current'); open('job/approved', 'w').close()
time.sleep(3 if '${CONTROL:-}' else 0)
shutil.rmtree('job')"
settle
on bergen-1 restore "$B/job" || holds "the restore says that something is left out"
if [ ! -L "$B/job/current" ] || [ ! -f "$B/job/approved" ]; then shows "the restore exited 0, and brought back only: $(ls -m "$B/job")"; fi
holds
