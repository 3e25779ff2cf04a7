#!/bin/bash
# Harm: an empty file that nobody saved replaces a whole one at every site
# Promise: P52; semantics, Files that stay open ("The successor fares as a new file does")
# Needs: one fault
# Story: A job removes its report and begins the next. It also begins a new file, and commits to an SQLite database beside them, which syncs the directory.
#   The node crashes. The new file is gone, but every site gets an empty report. Before 8a6a84dc they kept the old one. In the control there is no commit.
# Cause: crates/tree/src/local/replace.rs, `confirm_removals`, leaves the hold's fate as `SetAside`, so `set_aside_rewrite` seals a file that was only created.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/report" old
settle
program job
must does job "import sqlite3; os.chdir('$B'); os.unlink('report')
for name in 'report', 'new': os.write(os.open(name, os.O_WRONLY | os.O_CREAT), b'half')"
control || must does job "jobs = sqlite3.connect('jobs.db'); jobs.execute('create table runs(at)'); jobs.close()"
must lab kill bergen-1
must lab start bergen-1
must within 30 test ! -e "$B/new"
settle
[ ! -e "$S/report" ] || [ -s "$S/report" ] || shows "skarv has an empty report: $(on skarv-1 status "$S/report" | xargs -d '\n')"
holds
