#!/bin/bash
# Harm: the site's whole tree is out of reach, until the link is back or somebody finds a way round
# Needs: a node set up as in operations.md, a name server ashore, and a restart at sea
# Story: The vessel was joined with `--listen skarv-1.example.com:7400`, as operations.md shows and advises ("Prefer a name to a number").
#   At sea, with no link, its machine restarts. `serve` cannot look up its own name, and exits. Nobody aboard can open a file.
#   README: "opening and saving never wait for the network".
# Cause: crates/net/src/socket.rs, `listen`: the name is looked up at each start, and a failure is fatal.
# Remedy: remember what the name last stood for, or serve the mount and go on trying to bind.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/named.bash"
machines bergen skarv
must found bergen-1
must enrol skarv-1
must save "$(tree skarv-1)/stability.txt" "saved aboard"

must lab cut skarv
! control || echo "10.42.2.1 skarv-1.example.com" >>"$T/skarv-1/hosts"
must halt skarv-1
serve skarv-1 60 || shows "the node does not serve at sea: $(grep -E '^(error|hint)' "$T/skarv-1/log" | xargs -d '\n')"
{ grep -q aboard "$(tree skarv-1)/stability.txt" && save "$(tree skarv-1)/new.txt" more; } || shows "the mount cannot be used"
must lab heal
crosses skarv-1 bergen-1 60 || shows "nothing crosses once the link is back"
holds
