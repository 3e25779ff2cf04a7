#!/bin/bash
# Harm: wrong answer
# Promise: history.md: `log` shows "who changed, moved or deleted what", and covers a week by default. P151 (what cannot be known is given as unknown).
# Needs: plain use
# Story: `hawser log` is asked about a time that the log no longer reaches. It says "0 changes since" that time, and exits 0, although there were some.
#   `restore --at` refuses the same time.
# Cause: crates/node/src/changes.rs uses Changes::read, which does not ask Log::reaches_back_to, and crates/hawser/src/past.rs prints the time that was asked for.
. "$(dirname "$0")/../lib.sh"

sites bergen; B=$(mnt bergen-1)
since=$(date -u -d '1 hour ago' '+%F %T UTC')
mkdir "$B/proj"; must save "$B/proj/hull" lines; settle
control || { must on bergen-1 retention 0s --yes; forget bergen; }
said=$(on bergen-1 log "$B/proj" --since "$since" 2>&1) || holds "it refuses"
[ "$said" != "0 changes since $since." ] || shows "a file was made in that time, and log says: $said"
holds
