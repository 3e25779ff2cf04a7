#!/bin/bash
# Regression: of f4a57ca6.
# Harm: a restore leaves a later value on the file, and does not say so.
# Promise: history.md, Back to a time
# Needs: plain use, two sites; one cut.
# Story: The office saves a file. Later both sites set one attribute of it. A restore to the time between leaves the copy of the office's value.
#   In the control the office does not save.
# Cause: `Former` (crates/replica/src/log/former.rs) notes only what changed in the version seen, and the copy is made in the newest.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/plan" first
must setfattr -n user.note -v old "$B/plan"
settle
must lab cut skarv
control || must save "$B/plan" second
sleep 4
before=$(date -u '+%F %T UTC')
sleep 2
must setfattr -n user.note -v office "$B/plan"
must setfattr -n user.note -v vessel "$S/plan"
sleep 3
must lab heal skarv
settle
must on bergen-1 restore "$B/plan" --at "$before" --yes
values=$(getfattr --absolute-names -d "$B/plan" | sed -n 's/.*="\(.*\)"$/\1/p' | sort | xargs)
[ "$values" = old ] || shows "plan has: $values"
holds
