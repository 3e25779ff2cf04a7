#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program has mapped a file and read it. Its node and its gate are paused, as with their machine, and a new version is saved on another node. While the pause lasts, the mapping
#   shows the old one, where a `read` would wait. docs/semantics.md admits it. Breaks P8.
# Cause: the processor reads a page that is mapped, and only the node or its gate can have the kernel drop it.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
# A node that has only just started has no lease, and saves do not wait for it either.
sleep 3
must save "$(mnt bergen-2)/survey" "draught 4.2 m"
program viewer
must does viewer "pages = mmap.mmap(os.open('$(mnt bergen-3)/survey', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]"
gate=$(pgrep -f "gate $(mnt bergen-3)\$") || untried "the node has no gate"
control || { must kill -STOP "$gate"; must lab pause bergen-3; }
must sh -c "echo 'draught 5.7 m' | dd of='$(mnt bergen-2)/survey' conv=notrunc,fsync"
resume_soon() { sleep 2; kill -CONT "$gate"; lab resume bergen-3; }
beside resume_soon >/dev/null 2>&1
does viewer "assert b'5.7' in pages[:]" || shows "the mapping has the old version"
holds
