#!/bin/bash
# Harm: lost data
# Needs: a full disk
# Story: Root saves over a drawing that it made a minute ago. Carol then fills the disk, and root's earlier version is gone, against P32.
# Cause: crates/site/src/bytes/guarantee.rs gave root's own new versions no protection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
disk_mib = 256
END
alice=0
users
fills "$carol"
is_kept bergen-1 || shows "Carol's writing has pushed out root's earlier version"
holds
