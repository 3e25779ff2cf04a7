#!/bin/bash
# Story: As fleet-upgrades-from-0ec16ca0, from release 0.3.0 at level 5.
LAST_LEVEL=5 exec bash "$(dirname "$0")/fleet-upgrades-from-0ec16ca0.sh"
