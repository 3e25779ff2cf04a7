#!/bin/bash
# Harm: lost data
# Promise: P1 (K19)
# Needs: plain use, on two nodes of a site
# Story: A solver stores into the first page of a mapped file, of which it has read 140 MiB. Another node saves
#   other bytes of that page. The solver's msync undoes them, and no copy has them. In the control it reads only that page.
# Cause: crates/fs/src/open/page_copies.rs has forgotten what the page held, so all of it counts as a later write.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
program solver
must save "$A/mesh" ..........
must truncate -s 140M "$A/mesh"
must does solver "file = os.open('$A/mesh', os.O_RDWR); pages = mmap.mmap(file, 0); pages[0]"
control || must does solver "pages[::4096]"
must does solver "pages[:1] = b'm'"
must dd of="$B/mesh" bs=1 seek=4 count=5 conv=notrunc,fsync <<<saved
must does solver "pages.flush(0, 4096); pages.close(); os.close(file)"
head -qc 10 "$B/mesh"* | grep -q saved || shows "no file has what the other node saved"
holds
