#!/bin/bash
# Story: As seed-and-bundles-of-format-55, with what a7fbd9a3 wrote at level 5.
FORMAT=56-level-5 exec bash "$(dirname "$0")/seed-and-bundles-of-format-55.sh"
