#!/bin/bash
# Regression: yes, of 4365f4c6
# Harm: the commonest error of a new site is garbled. Nothing is lost.
# Promise: security.md: control characters are spelt out in names. No name is involved here.
# Needs: plain use
# Story: An operator joins while the inviting node is down. The list of the addresses that were tried runs into the first line, with `\u000a`
#   before each. In the control the node is up.
# Cause: crates/hawser/src/escape.rs, `say_error`, takes every newline that no hint follows for a name's. `Error::InviterUnreachable` has its own.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
token=$("$HAWSER" invite --data "$D" --site skarv 2>/dev/null) || untried "no token"
control || kill_lone_node
said=$("$HAWSER" join --data "$T/skarv" --listen "127.0.0.1:$(free_port)" --token "$token" 2>&1)
control || [[ $said == *"cannot reach"* ]] || untried "join said: $said"
[[ $said == *u000a* ]] && shows "$said"
holds
