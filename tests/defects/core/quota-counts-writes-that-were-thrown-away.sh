#!/bin/bash
# Harm: refused saves
# Promise: P6 (a quota refuses only "the write or move that would exceed it").
# Needs: plain use
# Story: A folder has a quota of 1 MB, and one small file that somebody has open for reading. A copy of something too large over that file is refused, and the old
#   version stays. For as long as the reader keeps it open, nobody on that node can save anything in the folder, while `hawser quota` says "6 B of 1.0 MB".
#   A program that writes a scratch file, shrinks it and keeps it open does the same.
# Cause: crates/site/src/census/quotas.rs. Growth::size only ever rises. `balance` charges it anew for as long as any handle keeps the OpenFile alive,
#   also after the staged writes have been thrown away or truncated.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
must mkdir "$P"
must save "$P/notes" first
must on bergen-1 quota --folder "$P" 1MB
control || exec 7<"$P/notes"
! dd if=/dev/urandom of="$P/notes" bs=4k count=700 2>/dev/null || untried "the quota refused nothing"
must within 10 grep -qx first "$P/notes"
within 10 dd if=/dev/urandom of="$P/small" bs=4k count=5 conv=fsync || said=$(on bergen-1 quota)
exec 7<&-
[ -z "${said:-}" ] || shows "a save of 20 kB is refused, though $said"
holds
