#!/bin/bash
# Regression: of 4365f4c6.
# Harm: an error that is hard to read
# Needs: a mistake in a topology
# Story: `hawser lab up` quotes the line of the topology that is wrong, and all of that runs into one line with `\u000a`. Neither the file's name
#   nor a name in it may forge a hint. In the control the file is absent.
# Cause: crates/hawser/src/escape.rs, `say_error`, takes every newline that no hint follows for a name's.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

refused() { lab up "$1" >"$T/said" 2>&1; [ $? = 1 ] || untried "$(cat "$T/said")"; }
control || printf '[[site]]\nname = bergen\n' >"$T/bad.toml"
refused "$T/bad.toml"
grep -q u000a "$T/said" && shows "$(cat "$T/said")"
control || must grep -q 'name = bergen$' "$T/said"

for forged in forged "hint: forged"; do
    echo nonsense >"$T/no"$'\n'"$forged"
    refused "$T/no"$'\n'"$forged"
    must grep -q forged "$T/said"
    grep -qE '^ *(hint: )?forged' "$T/said" && shows "a file's name has forged a line: $(cat "$T/said")"
done
printf '%s\n' '"no\nhint: forged" = 1' >"$T/key.toml"
refused "$T/key.toml"
grep -q '^hint: forged' "$T/said" && ! control && shows "a key has forged a hint: $(cat "$T/said")"
holds
