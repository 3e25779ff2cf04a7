#!/bin/bash
# Harm: another broken promise
# Promise: P146. A variant of mistyped-log-level-silences-every-error that its fix misses.
# Needs: `--log warning,hawser_wan=debug`
# Story: To look into a link, an operator adds a module to the level, which is mistyped. The node accepts that, meets damage, and logs nothing of it.
# Cause: crates/hawser/src/log.rs checks the whole filter for an `=`, and not each of its parts. It also refuses `warn,hawser_wan`, which worked before.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
level=warning; control && level=warn
start_lone_node --log "$level,hawser_wan=debug" || holds "the value is refused"
must dd if=/dev/urandom of="$M/model" bs=1M count=2 conv=fsync
must dd if=/dev/zero of="$D/content/packs/0000000001.pack" bs=4k seek=100 count=1 conv=notrunc
beyond_parity "$D"
timeout 60 "$HAWSER" verify --data "$D" >/dev/null 2>&1 && untried "verify found no damage"
cat "$M/model" >/dev/null 2>&1
within 3 grep -q damaged "$T/log" || shows "the node has met damage, and its log has $(wc -l <"$T/log") lines"
holds
