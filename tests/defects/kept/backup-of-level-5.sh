#!/bin/bash
# Story: As backup-of-format-56, with what a7fbd9a3 wrote at level 5.
FORMAT=56-level-5 exec bash "$(dirname "$0")/backup-of-format-56.sh"
