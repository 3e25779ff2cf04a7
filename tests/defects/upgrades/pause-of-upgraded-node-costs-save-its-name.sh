#!/bin/bash
# Harm: wrong answer
# Promise: P8
# Needs: a site that is half-way through its upgrade, and a pause of over 10 s
# Story: Only one node has been upgraded. A job there is half-way through a rewrite, a new file and a temporary one when its node is paused.
#   The node returns, and the job finishes all three. Each must have its name, as when all nodes run 0ec16ca0, which is the control.
# Cause: each release has its own way to give a name back after a silence, and the two do not know each other (guessed).
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/upgrades/paused-job.bash
. "$(dirname "$0")/paused-job.bash"

if control; then pause_job_after_upgrading; else pause_job_after_upgrading bergen-3; fi
