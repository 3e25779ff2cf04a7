#!/bin/bash
# Harm: any local user can keep the tree from everybody.
# Promise: K86
# Needs: a restart, while another user's program has the node's port
# Story: The node must serve, say that it lacks its port, and take that once it is free. A copy of its data directory must still be refused
#   beside it. In the control nobody takes the port.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
is_alarmed() { "$HAWSER" status --data "$D" --json | grep -q not-listening; }
has_port() { ss -Hltnp "sport = $port" | grep -q "pid=$1,"; }

D=$T/data M=$T/mnt port=$(free_port)
must "$HAWSER" init --data "$D" --site one --listen "127.0.0.1:$port"
must start_lone_node
must within 60 mountpoint -q "$M"
must save "$M/plan" saved
kill "$NODE_PID" && wait "$NODE_PID"
must cp -a "$D" "$T/copy"
if ! control; then
    beside setpriv --reuid 7002 --regid 7002 --clear-groups /usr/bin/python3 -c "import socket
port = socket.create_server(('127.0.0.1', $port))
while True: port.accept()[0].close()"
    other=$!
    must within 60 has_port "$other"
fi
start_lone_node
within 30 grep -qx saved "$M/plan" || shows "the node does not serve: $(grep ^error "$T/log")"
if ! control; then
    within 30 is_alarmed || shows "there is no alarm"
    kill "$other"
fi
within 60 has_port "$NODE_PID" || shows "the node does not take its port back"
for _ in first second; do
    timeout 60 "$HAWSER" serve --data "$T/copy" --mount "$T/mnt2" 2>&1 | grep -q '^error: cannot listen' || shows "a copy runs beside it"
done
! is_alarmed || shows "the alarm stays"
holds
