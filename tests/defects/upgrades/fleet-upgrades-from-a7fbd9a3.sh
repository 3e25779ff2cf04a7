#!/bin/bash
# Story: As fleet-upgrades-from-0ec16ca0, from release 0.3.0 at level 5.
here=$(dirname "$0")
HAWSER_LAST=$here/../../../target/old/a7fbd9a3 LAST_LEVEL=5 exec bash "$here/fleet-upgrades-from-0ec16ca0.sh"
