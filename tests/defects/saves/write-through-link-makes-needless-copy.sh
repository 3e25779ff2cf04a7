#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Skarv saves rev-a, and `current` is a symbolic link to it. When all has settled, somebody at bergen overwrites it: `echo new >current`. Nothing is
#   concurrent, yet skarv's version stays as a conflict copy, with a `same-name` record. By the real name there is none. Breaks P20.
# Cause: crates/fs/src/attributes/mod.rs, `read_link`, notes the link's own version under the link's path. That is also the `by_link` key of the file that it leads
#   to (editors.rs, `Address`), so the link is taken for the version of that file which the writer had read.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/rev-a" old
must ln -s rev-a "$S/current"
settle
if control; then must save "$B/rev-a" new; else must save "$B/current" new; fi
settle
[ "$(ls "$B" | wc -l)" = 2 ] || shows "a copy with no concurrent change: $(ls "$B" | tr '\n' ',')"
holds
