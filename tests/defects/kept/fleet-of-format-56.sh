#!/bin/bash
# Story: As fleet-of-format-55, with what 0ec16ca0 wrote.
FORMAT=56 exec bash "$(dirname "$0")/fleet-of-format-55.sh"
