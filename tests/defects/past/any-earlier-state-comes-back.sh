#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Folders are changed at random: saves, swaps of names, deletes, modes and dates. Each earlier state comes back exactly, in
#   place, as a copy and under `.hawser/past`. A second run has nothing to do, and the command that a restore prints undoes it. SEEDS chooses others.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node
export HAWSER
for seed in ${SEEDS:-1 2 3 4 5 6}; do
    beside python3 "$(dirname "$0")/shuffle.py" "$M/project-$seed" "$seed"
done
for job in "${STARTED[@]}"; do wait "$job" || failed=yes; done
[ -z "${failed:-}" ] || shows "a restore went wrong"
holds
