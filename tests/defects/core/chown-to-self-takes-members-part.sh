#!/bin/bash
# Harm: security: a user takes over a colleague's folder and shuts him out of his files, with no record.
# Promise: docs/conflicts.md, A group's folders ("nobody can do more than before"; only root's `chown` makes the parts one owner's).
# Needs: plain use, two sites; one cut.
# Story: Kari and Ola have made one folder at two sites, and it shows as Kari's. She runs `chown kari:team` on it, which seems to change
#   nothing, and later `chmod 700`. Ola's part should become a conflict copy, but it is hers now, and closed. The control has no `chown`.
# Cause: crates/tree/src/local/save.rs, `set_attrs`, spares another member's part only if the first part's rights change.
#   So a change of owner that does nothing to hers is applied to his.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -d -m 2775 -g 7000 "$B/team"
settle
must lab cut skarv
must as 1001 sh -c "umask 2; mkdir '$B/team/bid'; echo work >'$B/team/bid/1001'"
must as 1002 sh -c "umask 2; mkdir '$S/team/bid'; echo work >'$S/team/bid/1002'"
must lab heal skarv
settle
must test -e "$B/team/bid/1001" -a -e "$B/team/bid/1002"
shown=$(stat -c %u "$B/team/bid")
other=$((2003 - shown))
control || must as "$shown" chown "$shown:7000" "$B/team/bid"
must as "$shown" chmod 700 "$B/team/bid"
settle
as "$other" sh -c "grep -qs work '$S/team'/*/$other" && holds "the other member keeps their part"
shows "the other member's part has changed hands, and is closed to them"
