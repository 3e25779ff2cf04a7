#!/bin/bash
# Harm: wrong answer
# Promise: P52, P10; docs/semantics.md: "One that only adds to another's unfinished file ... shares its fate, also with `fsync`"
# Needs: plain use, on two nodes of a site. One crash makes it last.
# Story: A job is half-way through overwriting a ledger, all but its header. Its first writes have been made durable, here by `sync`, otherwise after 20 s.
#   A program on another node appends a line and syncs. The other site shows the half under the real name, and it keeps that when the job's node dies.
#   In the control the appender is on the job's node.
# Cause: crates/tree/src/local/sketch.rs, `after_save`: with `only_patches` the node is no rewriter, so any other node's save finishes the file, not only a patcher's.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
A=$(mnt bergen-3) B=$(mnt bergen-2) S=$(mnt skarv-1)
! control || B=$A
must save "$A/ledger" "head old1 old2"
settle
program job
must does job "os.pwrite(os.open('$A/ledger', os.O_WRONLY), b'NEW1', 5)"
must sync "$A/ledger"
must dd of="$B/ledger" oflag=append conv=notrunc,fsync <<<line
! within 8 grep -q NEW1 "$S/ledger" || shows "skarv reads '$(xargs <"$S/ledger")' while the job is at work"
holds
