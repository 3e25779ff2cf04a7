#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A release service at bergen points the link `current` at r1. Later somebody at skarv points it at r2. When all has settled, the service reads the link,
#   finds r2, and points it at r3. Nothing is concurrent and it has seen r2, yet r2 stays as a conflict copy, with a record. Breaks P20.
# Cause: making a link and renaming it into place is noted in crates/fs/src/editors/mod.rs as a save, but `readlink` is never noted as a read (only handles.rs calls
#   `saw`). So such a program is a stale editor of every link that another site makes there, and nothing that it can do ends that.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program service
if control; then  # the same with a plain file
    must does service "import pathlib; make = lambda to, at: pathlib.Path(at).write_text(to); read = lambda at: pathlib.Path(at).read_text().strip()"
else
    must does service "make, read = os.symlink, os.readlink"
fi
must does service "make('r1', '$B/next'); os.rename('$B/next', '$B/current')"
settle
if control; then must save "$S/current" r2; else must ln -sfn r2 "$S/current"; fi
settle
must does service "assert read('$B/current') == 'r2'; make('r3', '$B/next'); os.rename('$B/next', '$B/current')"
settle
[ "$(ls "$B")" = current ] || shows "the link that the service had read is a copy: $(ls "$B" | tr '\n' ' ')"
holds
