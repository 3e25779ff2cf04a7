#!/bin/bash
# Harm: people whom the source admits, before and after, cannot enter their folder in the tree, for as long as a database is open at the old server.
# Promise: docs/moving-in.md: "People can work in Hawser meanwhile", and each pass brings over the source's rights. The page's last line admits the closing, as a thing of the "meanwhile".
# Needs: plain use
# Story: At the old server one person leaves a team's access list and another joins it. A database in the folder is open there, as it is all day.
#   After every pass the whole team is refused in the tree. In the control the database is closed.
# Cause: `put_off_opening` uses `no_wider_than`, which for two different lists leaves only the owner, not those whom both admit. `open_directories` then waits for all beneath it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D"; }
must mkdir -p "$T/old/team"
must chgrp 7000 "$T/old/team"
must chmod 770 "$T/old/team"
must setfacl -m u:7005:rwx "$T/old/team"
must save "$T/old/team/hull" drawing
program app
must does app "import sqlite3; db = sqlite3.connect('$T/old/team/parts'); db.executescript('pragma journal_mode=wal; create table t(x)'); db.close()"
must pass
must as 7001 cat "$M/old/team/hull"
control || must does app "db = sqlite3.connect('$T/old/team/parts'); db.executescript('insert into t values(1)')"
must setfacl -x u:7005 -m u:7006:rwx "$T/old/team"
pass; pass
must as 7001 cat "$T/old/team/hull"
within 5 as 7001 cat "$M/old/team/hull" || shows "after two passes the team's folder has mode $(stat -c %a "$M/old/team"), and its members are refused"
holds
