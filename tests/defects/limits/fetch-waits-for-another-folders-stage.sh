#!/bin/bash
# Story: Ashore, a marked folder gets a large index, 1,300 parts and then a small index. While the vessel fetches the replaced index for
#   the first stage, somebody aboard runs `hawser fetch --timeout 20` on a note in another folder, which has long been there. It fails,
#   and blames the site's majority. Without a timeout it stands until the stage is given up.
# Harm: hang, and a wrong answer.
# Promise: P131, `fetch` "returns when it is readable".
# Needs: a unit of over 1,024 changes on its way, whose replaced versions are slow to cross.
# Cause: `hurry` (crates/wan/src/fetch/hurry.rs) waits while `is_admitting`, which counts the deadlines of all the site's stages.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 50 }\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/assembly"
control || must on bergen-1 unit "$B/assembly"
must save "$B/note" here
settle
must on bergen-1 link skarv --pause
settle

must dd if=/dev/urandom of="$B/assembly/index" bs=1M count=30 conv=fsync
sleep 3
parts() {
    python3 -c 'import sys, tarfile
for n in range(1300):
    body, info = f"part {n}\n".encode(), tarfile.TarInfo(f"f{n}")
    info.size = len(body)
    sys.stdout.buffer.write(info.tobuf() + body.ljust(512, b"\0"))
sys.stdout.buffer.write(bytes(1024))' | ON_S=300 on bergen-1 import - --to assembly
}
must parts
must save "$B/assembly/index" last
sleep 3
must mkdir "$B/after"
must within 300 test -d "$S/after"
must on bergen-1 link skarv --resume

end=$((SECONDS + 300))
until grep -qsx last "$S/assembly/index"; do
    [ $SECONDS -lt $end ] || untried "the folder did not arrive"
    refused "timed out" on skarv-1 fetch --timeout 20 "$S/note" && [ "$(cat "$S/note")" = here ] &&
        shows "fetch of a file that is readable failed: $(head -n 1 "$T/refusal")"
    sleep 1
done
holds
