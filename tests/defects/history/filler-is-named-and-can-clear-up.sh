#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Carol fills the disk. It must say so and name her, and give the room back when she deletes her files, to others too.
#   Then Bob fills it, and the node restarts. Through all that, Alice's earlier version stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
disk_mib = 256
END
users
fills "$carol"
is_kept bergen-1 || shows "Carol's writing took Alice's version"
on bergen-1 status | grep "ALARM.*week: .*uid $carol" || shows "no alarm names Carol"
must as "$carol" rm "$B/all/$carol"-*
writes "$bob" model 120 || shows "Carol's deletes freed no room"
has_no_alarm() { ! has_alarm bergen-1; }
within 60 has_no_alarm || shows "the alarm stays"
fills "$bob"
must lab restart bergen
fills "$bob"
within 60 has_alarm bergen-1 || shows "the restart ended the alarm"
is_kept bergen-1 || shows "Bob's writing took Alice's version"
HAWSER_DATA=$(data bergen-1) as "$alice" "$HAWSER" restore "$B/all/hull.dwg" --version "$version"
cmp "$T/hull" "$B/all/hull.dwg" || shows "Alice cannot restore it while the disk is full"
holds
