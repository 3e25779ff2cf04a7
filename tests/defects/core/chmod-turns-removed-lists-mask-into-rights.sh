#!/bin/bash
# Harm: security: a private file is opened to its whole group, which nobody at any site has let in.
# Promise: P26, and docs/conflicts.md, What was private stays private.
# Needs: plain use, two sites; one cut.
# Story: Kari's 0600 file is shared with Ola by an access list. At the office she ends that with `setfacl -b`, and saves a secret. On the vessel she
#   runs `chmod u+x`. In either order a local disk ends with 0700. Here it is 0760 with no list, and all the group reads it. The control has no `chmod`.
# Cause: the `chmod` is logged as a whole mode, whose group bits are the list's mask. Where the list is gone they become the group's own rights.
#   crates/model/src/attrs.rs, `limit_without_list`, covers only the order in which the removal comes last.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -m 600 -o 1001 -g 7000 /dev/null "$B/prices"
must as 1001 setfacl -m u:1002:rw "$B/prices"
settle
must lab cut skarv
control || must as 1001 chmod u+x "$S/prices"
must as 1001 sh -c "setfacl -b '$B/prices'; echo secret >>'$B/prices'"
for site in "$B" "$S"; do as 1004 cat "$site/prices" 2>/dev/null && untried "the file was not closed"; done
sleep 3
must lab heal skarv
settle
as 1004 grep -qs secret "$B/prices" && shows "the group reads a private file, whose mode is now $(stat -c %a "$B/prices")"
holds "the file stays closed"
