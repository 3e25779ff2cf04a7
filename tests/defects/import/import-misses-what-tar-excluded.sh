#!/bin/bash
# Harm: wrong answer
# Promise: P138, P139 (`import` lists what it cannot carry over). It is a regression, from commit 96363430.
# Needs: an administrator's command
# Story: The first, full archive of the old server is made with `tar --listed-incremental --exclude '*.tmp'`. The import brings all that it has, but exits 1,
#   and says of each excluded name that "only an earlier archive has it". There is none, and every later pass fails likewise.
# Cause: crates/import/src/archive/asides.rs, `read_names`. GNU tar marks an excluded name with `N`, as it does an unchanged one.
# Remedy: the archive cannot tell the two apart, so at least say that the name may have been excluded.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node

must mkdir "$T/old"
echo hull >"$T/old/hull.dwg"; control || echo junk >"$T/old/hull.tmp"
must tar cf "$T/old.tar" --format=pax --listed-incremental "$T/snapshot" --exclude '*.tmp' -C "$T/old" .
said=$("$HAWSER" import - --to old --data "$D" <"$T/old.tar" 2>&1) && holds
[[ $said == *"only an earlier archive has it"* ]] || holds "$said"
shows "of a full archive it says: $said"
