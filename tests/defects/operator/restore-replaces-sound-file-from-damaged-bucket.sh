#!/bin/bash
# Harm: a sound file is replaced by an unreadable one
# Promise: P83, P86, P134 (an altered object is damage like any other).
# Needs: a bucket that alters one object
# Story: As in restore-replaces-sound-file-with-damaged-version, but the old version lies in a bucket. `restore --version` exits 0, and the drawing,
#   which was sound, then gives EIO. The control leaves out the damage.
# Cause: crates/node/src/restore/bytes.rs relies on `Store::find_damage_in`, which calls whatever is in a bucket sound without reading it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/public/bucket.bash
. "$(dirname "$0")/../public/bucket.bash"

store hull
object=$(large_objects)
old=$(node history "$M/hull" --json | sed -n 's/.*"id": "\([0-9a-f]*\)".*/\1/p' | head -n 1)
[ -n "$old" ] || untried "the history has no version"
must save "$M/hull" "today's drawing"; must node wait
control || must dd if=/dev/zero of="$object" bs=4096 seek=100 count=1 conv=notrunc
restart

node restore "$M/hull" --version "$old"
status=$?
timeout 30 cat "$M/hull" >/dev/null || shows "restore exited $status, and the drawing that was sound cannot be read"
holds
