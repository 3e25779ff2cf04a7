#!/bin/bash
# Story: The owner of a closed folder takes the secret rows out of `wrecks.dbf` at Bergen, and opens the folder to the group. The new bytes have yet to reach
#   Skarv, which refuses a colleague the old ones. The colleague saves new shapes, which carries the old table along.
# Harm: the colleague reads the secret rows aboard, and later everybody does in the conflict copy.
# Promise: opening something up shares only its present content.
# Cause: the carried table was a new version that nothing concealed, with the colleague as its author.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -o 7001 -g 7000 -m 700 "$B/survey"
must as 7001 sh -c "cd '$B/survey' && umask 0 && seq 500 >wrecks.shp && { echo SECRET; seq 900; } >wrecks.dbf"
settle

must on bergen-1 link skarv --pause
must as 7001 sed -i /SECRET/d "$B/survey/wrecks.dbf"
must as 7001 chmod 770 "$B/survey"
must within 30 as 7002 ls "$S/survey"
refused "Permission denied" as 7002 cat "$S/survey/wrecks.dbf" || untried "the old rows are not withheld"

must as 7002 sh -c "echo shapes >'$S/survey/wrecks.shp'"
sleep 3
found=$(as 7002 grep -ls SECRET "$S"/survey/*)
must on bergen-1 link skarv --resume
settle
must grep -qs SECRET "$B"/survey/*conflict*.dbf
later=$(as 7002 grep -ls SECRET "$B"/survey/* "$S"/survey/*; as 7003 grep -ls SECRET "$B"/survey/*)
[ -z "$found$later" ] || shows "the secret rows were read aboard in \"${found##*/}\", and afterwards in \"${later##*/}\""
holds
