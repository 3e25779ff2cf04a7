#!/bin/bash
# Harm: wrong answer
# Promise: P47 (a program that cannot read a format refuses it, and changes nothing), P146.
# Needs: plain use, and hawser-next (scripts/build-next)
# Story: After `raise-level`, a backup is tried on a spare machine that still has the release before. `backup verify` says "Sound", `backup rebuild` makes a node and exits 0,
#   and `backup restore` panics with status 101, as `backup create` does.
# Cause: neither the marker nor the manifest in crates/backup says which level the rows have. `verify` and `plant` never decode one.
. "$(dirname "$0")/../lib.sh"

ROOT=$(realpath "$(dirname "$0")/../../..")
[ -n "${HAWSER_NEXT:-}" ] || must "$ROOT/scripts/build-next"
old=$HAWSER
init_lone_node
HAWSER=${HAWSER_NEXT:-$ROOT/target/debug/hawser-next}
must start_lone_node; must within 40 "$HAWSER" raise-level --yes --data "$D"
must save "$M/hull" lines; must "$HAWSER" wait --data "$D"; must "$HAWSER" backup create "$T/backups" --data "$D"
kill_lone_node
control || HAWSER=$old
"$HAWSER" backup verify "$T/backups"; verified=$?
"$HAWSER" backup rebuild "$T/backups" --data "$T/new" --yes; rebuilt=$?
RUST_BACKTRACE=0 "$HAWSER" backup restore "$T/backups" --to "$T/out"; restored=$?
case $verified$rebuilt$restored in 000 | 111) holds ;; esac
shows "verify exits with $verified, rebuild with $rebuilt, and restore with $restored"
