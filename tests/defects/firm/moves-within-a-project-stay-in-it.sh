#!/bin/bash
# Harm: broken promise
# Promise: P69, P84, P166.
# Needs: plain use, two sites; one cut.
# Story: in a project with a default access list, Kari and Ola each file the folder `job` under one of their own, at two sites, and save in it. It must stay
#   with the team, and a colleague's file that was deleted from it must come back open to the team. What was deleted in a folder with a narrower list stays closed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/firm.bash"

firm
project "$B/p"
must ola sh -c "mkdir -p '$B/p/work/job' '$B/p/olas' && echo ola >'$B/p/work/job/keel'"
must kari sh -c "mkdir -p '$B/p/karis' '$B/p/closed/bid' && setfacl -m u:1002:- '$B/p/closed' && echo secret >'$B/p/closed/bid/prices'"
settle
must kari rm "$B/p/work/job/keel" "$B/p/closed/bid/prices"
settle
must lab cut skarv
must kari sh -c "mv '$B/p/work/job' '$B/p/closed/bid' '$B/p/karis/' && echo office >'$B/p/karis/job/hull'"
control || must ola sh -c "mv '$S/p/work/job' '$S/p/olas/' && echo vessel >'$S/p/olas/job/deck'"
must lab heal skarv
settle

ola grep -qs office "$B"/p/*/job/hull || shows "the team has lost its folder"
job=$(echo "$B"/p/*/job)
control || kari grep -qs vessel "$job/deck" || shows "the vessel's save is not in the folder"
asks kari "$job" restore keel || shows "Kari cannot restore Ola's file"
ola grep -qs ola "$job/keel" || shows "the file came back closed to Ola"
asks ola "$B/p/karis/bid" restore prices && shows "Ola restored what was deleted out of his reach"
asks ola "$B/p/karis" restore bid --since 1h && shows "the restore left a file out, and exited 0"
holds
