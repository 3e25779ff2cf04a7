#!/bin/bash
# Harm: lost data
# Promise: P1, P55 (writes from several nodes to different ranges all take effect), P10 (a read gives bytes that somebody wrote)
# Needs: plain use, on two nodes of a site
# Story: A job creates its results with O_CREAT | O_TRUNC, as fopen(path, "w+") does. A helper on another node writes the first part with `>`, and syncs it.
#   The job reads that part, goes to the end, adds its own and closes. The helper's part is now zeros, and there is no conflict copy.
#   Likewise two workers that both open a new file so, and only then write their own halves: the half that is saved first is gone.
#   A local disk keeps all of it, and so did Hawser before 2cefb044. In the control the maker leaves O_TRUNC out.
# Cause: crates/fs/src/open/truncation.rs, `begins_rewrite` and `empty_again`: whatever the maker has staged counts as the whole file once another node
#   has rewritten that, though it covers none of those bytes, or was written after they were saved.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2) C=$(mnt bergen-3) MAKE="os.O_RDWR | os.O_CREAT | os.O_TRUNC"
! control || MAKE="os.O_RDWR | os.O_CREAT"
program job; program helper

must does job "file = os.open('$A/results', $MAKE)"
must save "$B/results" head
must does job "assert os.read(file, 99) == b'head\n'; os.write(file, b'tail'); os.close(file)"

must does job "file = os.open('$A/halves', $MAKE)"
must does helper "file = os.open('$B/halves', os.O_RDWR | os.O_CREAT | os.O_TRUNC)"
must does job "os.pwrite(file, b'AAAA', 0)"
must does helper "os.pwrite(file, b'BBBB', 4); os.fsync(file); os.close(file)"
must does job "os.close(file)"

results=$(tr '\0\n' '0;' <"$C/results") halves=$(tr '\0' 0 <"$C/halves")
[ "$results $halves" = "head;tail AAAABBBB" ] || shows "results has '$results' and halves '$halves'; the files are: $(cd "$C" && echo *)"
holds
