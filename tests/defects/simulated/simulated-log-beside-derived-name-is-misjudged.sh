#!/bin/bash
# Story: A log is pinned beside a conflict copy that is not, and the reference expects a record. Or a restored site has two copies with
#   equal bytes, and their log passes from one to the other when a draft is sealed. Neither has been tried on a real fleet.
# Harm: none but a changing name. The log lies beside its own version throughout. They break `Records` and `Posix`.
# Cause: see journal/bugs/simulated-log-beside-derived-name-is-misjudged.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/pinned.ron" <<'RON'
(3, Exact)
Do(1, 1, Mkdir("f.dwg-wal"))
Meet(0, 1)
Lose(1)
Do(2, 1, Write("f.dwg", "v26#"))
Backup(1)
Settle
Restore(1)
Do(1, 2, Write("f.dwg", "same#"))
Do(1, 2, Write("f.dwg-wal", "same"))
Do(1, 2, Pair("f.dwg-wal"))
Do(1, 1, Write("f.dwg-wal", "v33"))
Do(1, 1, Pair("f.dwg-wal"))
Do(1, 1, Write("f.dwg", "v34#"))
Meet(1, 0)
Do(0, 0, Resolve("f.dwg", 1))
RON
cat >"$T/twins.ron" <<'RON'
(4, Exact)
Do(2, 2, Write("a", "v4#"))
Restore(1)
Settle
Restore(3)
Do(3, 2, Write("a-journal", "v33"))
Do(3, 2, Write("a", "v34#"))
Do(3, 2, Pair("a"))
Meet(3, 0)
Backup(3)
Settle
Restore(3)
RON
for history in pinned twins; do
    said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/$history.ron" 2>&1) && continue
    said=${said%%$'\n'*}
    [[ $said == "// "*" is broken"* ]] || untried "$said"
    shows "$history: ${said#// }"
done
holds
