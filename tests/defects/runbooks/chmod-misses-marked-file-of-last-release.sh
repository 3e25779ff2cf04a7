#!/bin/bash
# Harm: security: what its owner has made private stays readable to all
# Promise: P26, P165, P234
# Needs: a file that stays open while the other nodes of its site are upgraded from 0.3.0
# Story: Kari's job has been writing a file for so long that it also shows under a marked name. The site's other two nodes are upgraded. She then makes
#   her file private, and Ola goes on reading the marked one. In the control nothing is upgraded.
# Cause: a marked file is now its owner's alone from the start, so `set_attrs_of_share` has gone (tree/src/local/unfinished.rs).
#   But one that 0.3.0 has made has its file's rights, and nothing narrows them any more.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/runbooks/releases.bash
. "$(dirname "$0")/releases.bash"

sites_of_last_release bergen:3 skarv
leader=$(lab leader bergen) others=()
for node in bergen-{1,2,3}; do [ "$node" = "$leader" ] || busy=$node; done
for node in bergen-{1,2,3}; do [ "$node" = "$busy" ] || others+=("$node"); done
B=$(mnt "$busy") S=$(mnt skarv-1)
must install -d -o 1001 -g 1001 "$B/bids"
program job
must does job "os.setegid(1001); os.seteuid(1001); file = os.open('$B/bids/prices', os.O_WRONLY | os.O_CREAT, 0o644)
os.write(file, b'secret'); os.close(os.dup(file)); os.seteuid(0)"
ON_S=300 must on "$busy" wait
must within 60 sh -c "ls '$S'/bids/*unfinished*"

control || upgrade "${others[@]}"
# An upgraded node must lead.
for _ in 1 2 3 4 5; do
    [ "$(lab leader bergen)" != "$busy" ] || { must lab pause "$busy"; sleep 3; must lab resume "$busy"; }
done
must as 1001 chmod 600 "$B/bids/prices"
is_private() { ! as 1002 grep -rqs secret "$1/bids"; }
is_private "$B" || shows "Ola can read $(cd "$B" && as 1002 grep -rls secret bids)"
within 120 is_private "$S" || shows "Ola can read it aboard"
holds
