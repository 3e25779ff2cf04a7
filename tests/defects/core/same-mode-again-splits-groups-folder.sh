#!/bin/bash
# Harm: wrong answer
# Promise: P20 (no copy without a concurrent change), and "two members of a group who make the same folder get one".
# Needs: plain use
# Story: Kari and Ola have made one folder at two sites, and it shows as one. Later Kari gives it the mode that it has already, as `chmod -R g+w` or `cp -a` does.
#   Ola's files leave it for a conflict copy, at every site, though both parts still have the same group and mode. `chgrp` to the same group does so too.
# Cause: From reading the code. membership_after (crates/fs/src/attributes/membership.rs) adds Kari's note to the changes. Her part's rights do not change, so set_attrs
#   (crates/tree/src/local/save.rs) applies them to both parts. Ola's then has a note with her uid, and is_a_groups no longer holds for it.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
umask 2
must install -d -m 2775 -g 7000 "$B/team"
settle
must lab cut skarv
must as 7001 mkdir "$B/team/survey"
must as 7002 mkdir "$S/team/survey"
must as 7002 touch "$S/team/survey/olas"
must lab heal
settle
must test -e "$B/team/survey/olas"
control || must as "$(stat -c %u "$B/team/survey")" chmod g+w "$B/team/survey"
settle
[ -e "$S/team/survey/olas" ] || shows "a chmod that changed nothing has moved Ola's file to $(cd "$S" && find team -name olas)"
holds
