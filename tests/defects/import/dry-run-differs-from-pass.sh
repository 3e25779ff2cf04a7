#!/bin/bash
# Harm: wrong answer
# Story: People work at random both at the source and in the tree. Each dry run must count and conclude as the pass that follows it,
#   and after a pass that succeeds, `--compare` must find nothing amiss. SEEDS chooses other histories.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
# work DIRECTORY STEPS
work() {
    local names=(a b c) step one other
    for ((step = 0; step < $2; step++)); do
        one=${names[RANDOM % 3]} other=${names[RANDOM % 3]}
        ((RANDOM % 2)) || one+=/${names[RANDOM % 3]}
        ((RANDOM % 2)) || other+=/${names[RANDOM % 3]}
        case $((RANDOM % 9)) in
            0 | 1) echo "mkdir -p $one" ;;
            2 | 3) echo "echo $RANDOM >>$one" ;;
            4 | 5 | 6) echo "mv -T $one $other" ;;
            7) echo "rm -r $one" ;;
            8) echo "chmod 7$((RANDOM % 2 * 5))$((RANDOM % 2 * 5)) $one" ;;
        esac
    done >"$T/work"
    (cd "$1" && bash "$T/work") 2>/dev/null
    echo "in $1: $(paste -sd ';' "$T/work")" >>"$T/history"
}
mirror() { "$HAWSER" import "$T/old-$seed" --to "archive-$seed" --mirror --data "$D" "$@" >"$T/said" 2>&1; }
outcome() { mirror "$@"; echo "exit $?, $(sed -n '1s/^[^:]*: //p' "$T/said")"; }
for seed in ${SEEDS:-1 2 79 161 188 295 320}; do
    RANDOM=$seed; : >"$T/history"
    must mkdir "$T/old-$seed"
    for _ in 1 2 3 4; do
        work "$T/old-$seed" 12
        foretold=$(outcome --dry-run) happened=$(outcome)
        [ "$foretold" = "$happened" ] || shows "seed $seed: the dry run said \"$foretold\", and the pass \"$happened\", after $(cat "$T/history")"
        [[ $happened != "exit 0"* ]] || mirror --compare || shows "seed $seed: $(cat "$T/said" "$T/history")"
        work "$M/archive-$seed" 4
    done
done
holds
