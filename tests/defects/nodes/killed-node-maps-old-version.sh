#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program has a file open and mapped, and has read it. Its node is killed, and a new version is saved on another node. A `read` through
#   that descriptor fails, but the mapping shows the old version for good. Breaks P8.
# Cause: the kernel keeps the pages of a dead mount that are mapped.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-2)/survey" "draught 4.2 m"
program viewer
must does viewer "pages = mmap.mmap(os.open('$(mnt bergen-3)/survey', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]"
must lab kill bergen-3
must save "$(mnt bergen-2)/survey" "draught 5.7 m"
# A system call fails where a load would end the viewer with SIGBUS. How soon the pages go is for paused-node-maps-old-version.
has_no_pages() { [[ $(does viewer "os.write(os.memfd_create('copy'), pages)") == *"Bad address"* ]]; }
within 15 has_no_pages || shows "the mapping has the old version"
holds
