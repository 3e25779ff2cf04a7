#!/bin/bash
# Harm: security: whoever names a file can put a line, such as a hint to run a command, into an administrator's terminal.
# Promise: docs/security.md (K66)
# Needs: a name with a newline
# Story: Commands fail on such a name, as an argument, a bad option, the working directory or behind a link. No line may begin with what
#   follows the newline. In the control the name has a space instead.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
must within 60 mountpoint -q "$M"
for forged in forged "hint: forged"; do
    control && name="no $forged" || name=no$'\n'$forged
    must mkdir "$T/$name" "$M/$name"
    must ln -sfn "$T/$name" "$T/link"
    {
        "$HAWSER" status "$T/$name"
        "$HAWSER" status "$T/link"
        "$HAWSER" status --data="$T/$name"
        "$HAWSER" status "--$name"
        "$HAWSER" history "$M/$name/missing"
        "$HAWSER" resolve "$M/$name" --keep
        "$HAWSER" import "$M/$name" --data "$D"
        HAWSER_DATA=$T/$name "$HAWSER" status
        (cd "$T/$name" && "$HAWSER" history .)
    } >>"$T/said" 2>&1
done
must grep -q forged "$T/said"
grep -qE '^(hint: )?forged' "$T/said" && shows "a name has forged $(grep -cE '^(hint: )?forged' "$T/said") lines"
holds
