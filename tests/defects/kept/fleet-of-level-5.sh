#!/bin/bash
# Story: As fleet-of-format-55, with what a7fbd9a3 wrote at level 5.
FORMAT=56-level-5 exec bash "$(dirname "$0")/fleet-of-format-55.sh"
