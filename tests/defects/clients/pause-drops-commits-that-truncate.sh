#!/bin/bash
# Harm: lost data
# Promise: P7
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: As pause-drops-unsynced-commits, with `journal_mode=truncate`.
# Cause: only writes pass through `saving_commits`, in crates/fs/src/sqlite/unsynced.rs, and this commit ends in `ftruncate`.
WAYS="truncate" exec bash "$(dirname "$0")/pause-drops-unsynced-commits.sh"
