#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: A project with a left-over `hull.dwl` is copied into a guarded folder twice: by `cp -r`, which gives it today's date, and by a file manager,
#   which keeps the date and goes on running. Neither copy may be in use. A drawing that an editor has just made, and still marks, must be.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must mkdir "$T/old"; must save "$T/old/hull.dwg" hull; must save "$T/old/hull.dwl" somebody
must touch -d 2019-03-01 "$T/old"/*
must on bergen-1 guard "$B" --ext dwg
must cp -r "$T/old" "$B/plain"
program manager
must does manager "import shutil; shutil.copytree('$T/old', '$B/dated')"
program editor
must does editor "open('$B/new.dwg', 'w').close(); open('$B/new.dwl', 'w').close()"
settle
listed() { on skarv-1 in-use | cut -d: -f1 | xargs; }
lists_only_the_editor() { [ "$(listed)" = new.dwg ]; }
within 30 lists_only_the_editor || shows "in use: $(listed)"
holds
