#!/bin/bash
# Story: As seed-and-bundles-of-format-55, with what 0ec16ca0 wrote.
FORMAT=56 exec bash "$(dirname "$0")/seed-and-bundles-of-format-55.sh"
