#!/bin/bash
# Harm: refused saves
# Promise: P6, and "a rewrite in place at the same size always works" (monitoring, Quotas).
# Needs: plain use
# Story: Somebody follows a report, as `tail -f` does, from when it was short. It grows, and its folder comes to be over its quota.
#   `command > report` with just as many bytes as it has is now refused.
# Cause: crates/fs/src/quotas.rs. The shell's close of its first descriptor saves the truncation, so the base is empty, and only `size_at_open` is left to go by.
#   That is set once for the OpenFile (open/file.rs), by its first opener, and not by the open that empties it.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
rewrite() { head -c 300000 /dev/urandom >"$P/report"; }
must mkdir "$P"
must save "$P/report" first
control || exec 7<"$P/report"
must rewrite
settle
must on bergen-1 quota --folder "$P" 100kB
said=$(rewrite 2>&1)
exec 7<&-
[ -z "$said" ] || shows "a rewrite at the same size failed: ${said%%$'\n'*}"
holds
