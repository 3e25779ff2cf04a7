#!/bin/bash
# Harm: wrong answer
# Promise: backups.md, Damage: `restore` and `rebuild` name each file that they go on without. P146.
# Needs: one bad sector, and later a lost site
# Story: A nightly backup cannot read a drawing. Later the site is rebuilt from it. `backup rebuild` names nothing and exits 0, and the drawing is not in the tree.
#   `backup list` shows nothing amiss either, though `verify` and `restore` fail. The control leaves out the damage.
# Cause: crates/backup/src/read.rs, `plant`, walks only the catalogue, and `Command::Rebuild` in crates/hawser/src/backup.rs ignores `Summary::lacking`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

stop() { kill "$NODE_PID"; wait "$NODE_PID"; NODE_PID=; }
init_lone_node; must start_lone_node
head -c 1M /dev/urandom >"$T/hull"
must cp "$T/hull" "$M/hull"; must "$HAWSER" wait --data "$D"
stop
packs=("$D"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[-1]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$D"
must start_lone_node
"$HAWSER" backup create "$T/backups" --data "$D" >/dev/null 2>&1
stop; rm -r "$D"

"$HAWSER" backup list "$T/backups" | grep '^backup 1' || untried "no backup was made"
"$HAWSER" backup rebuild "$T/backups" --data "$D" --yes || holds "the rebuild says that it lacks something"
must start_lone_node
timeout 30 cmp "$T/hull" "$M/hull" || shows "the rebuild exited 0 without the drawing, and did not name it"
holds
