#!/bin/bash
# Harm: wrong answer
# Promise: P10 (no passing empty file)
# Needs: plain use, on two nodes of a site
# Story: A program opens a file from `mktemp` and writes it. Before its close, another node renames that over a drawing, and reads an empty one.
#   In the control the program's own node renames it.
# Cause: crates/fs/src/names/staged.rs asked only those nodes to save that the site knew to be writing the file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
! control || B=$A
must save "$A/hull" "old drawing"
name=$(basename "$(mktemp -p "$A")")
settle
program editor
must does editor "os.write(os.open('$A/$name', os.O_WRONLY | os.O_TRUNC), b'new drawing')"
must mv "$B/$name" "$B/hull"
[ "$(cat "$B/hull")" = "new drawing" ] || shows "the drawing has '$(cat "$B/hull")'"
holds
