#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: Root installs a new build of a set-group-id tool, for another group, by a rename or in place. All succeeds, and a moment later the bit has gone, at every site.
#   In the control the group stays.
# Cause: the save takes the privileges away, and `Entrust` gave them back only if the group was that of the version before.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for name in renamed rewritten; do must install -m 755 -g 7000 <(echo old) "$B/$name"; done
settle
must chmod g+s "$B/renamed" "$B/rewritten"
settle
group=7001; control && group=7000
must install -m 2755 -g $group <(echo new) "$B/.new"; must mv "$B/.new" "$B/renamed"
must python3 -c "import os
tool = os.open('$B/rewritten', os.O_WRONLY); os.write(tool, b'new'); os.fchown(tool, -1, $group); os.fchmod(tool, 0o2755); os.close(tool)"
settle
for file in {"$B","$S"}/{renamed,rewritten}; do
    found="$(cat "$file") $(stat -c '%a %g' "$file")"
    [ "$found" = "new 2755 $group" ] || shows "$file has: $found"
done
holds
