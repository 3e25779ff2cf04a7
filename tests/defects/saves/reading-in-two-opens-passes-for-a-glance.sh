#!/bin/bash
# Harm: wrong answer
# Promise: P20, P81 (conflicts: "It has read all of this version": nothing)
# Needs: plain use
# Story: A program loads a survey in four parts, each through its own open, as readers with several threads do. It reloads all of the other site's version
#   that way, and saves. That leaves a conflict copy. In the control it loads in one part.
# Cause: crates/fs/src/editors/perusal.rs counts for each handle, not for the process, so each part is a glance.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) part=100000
! control || part=400000
program editor
must does editor "def load():
    for at in range(0, 400000, $part):
        with open('$B/survey', 'rb', 0) as file: yield os.pread(file.fileno(), $part, at)
def store(text):
    with open('$B/survey', 'wb') as file: file.write(text)
store(b'old\n' * 100000)"
settle
must sed -i s/old/new/ "$S/survey"; settle
must does editor "text = b''.join(load()); assert text == b'new\n' * 100000; store(text + b'more')"
settle
copies=$(find "$B" -name '*conflict*' -printf '%f')
[ -z "$copies" ] || shows "a program that had read all of the other site's version left $copies"
holds
