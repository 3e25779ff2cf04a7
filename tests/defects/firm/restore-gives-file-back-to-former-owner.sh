#!/bin/bash
# Harm: security: somebody from whom a file was taken owns it again, and reads and changes what is written in it afterwards.
# Promise: history.md: `--version` gives the old permissions "less any right that has been taken away since". CHANGELOG.md: `restore` no
#   longer "gives a revoked right back". The restore does say that the file has "another owner or other rights".
# Needs: an administrator's command, one site.
# Story: a contractor leaves, and root gives his file to Kari. Later root goes back to an earlier version for her. It is the contractor's again.
#   In the control the file was always Kari's.
# Cause: node/src/restore/mod.rs, `within`, cuts only the mode of the old attributes and keeps their owner, about whom
#   Attrs::admits_all_of does not ask.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/firm.bash"

office
must install -d -m 2775 -g 7000 "$B/p"
author=1003; control && author=1001
must install -m 660 -o "$author" -g 7000 <(echo first) "$B/p/prices"; settle
must save "$B/p/prices" mistake; settle
must chown 1001 "$B/p/prices"
contractor cat "$B/p/prices" 2>/dev/null && untried "the contractor was not shut out"
asks env "$B/p" restore prices --version "$(oldest env "$B/p" prices)" || untried "the restore failed"
must sh -c "echo new-secret >>'$B/p/prices'"
ls -ln "$B/p/prices"
contractor grep -qs new-secret "$B/p/prices" && shows "the contractor owns the file again, and reads what was written afterwards"
holds "the contractor stays shut out"
