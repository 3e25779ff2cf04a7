#!/bin/bash
# Harm: wrong answer
# Needs: a race, so it shows only now and then
# Story: Programs on several nodes of two sites make, move and remove the same few directories as fast as they can. A call then fails with ESTALE,
#   or one node afterwards lists a directory as empty that has entries on the others.
# Cause: crates/fs/src/fuse/node_ids.rs loses track of where the kernel has a directory.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo:3
timeout 120 python3 - "$(mnt bergen-1)" "$(mnt oslo-1)" "$(mnt oslo-2)" <<'END' >"$T/stale" || untried "the program failed"
import errno, os, random, sys, threading, time
end = time.time() + 25
def work(top):
    path = lambda: os.path.join(top, *random.choices("abc", k=random.randint(1, 3)))
    while time.time() < end:
        call = random.choice([os.mkdir, os.mkdir, os.rmdir, os.rename, os.rename, os.listdir])
        try:
            call(*[path() for _ in range(2 if call is os.rename else 1)])
        except OSError as error:
            if error.errno == errno.ESTALE:
                print(call.__name__, error, flush=True)
for top in sys.argv[1:] * 4:
    threading.Thread(target=work, args=(top,)).start()
END
settle
tree_of() { (cd "$(mnt "$1")" && timeout 60 find . | sort); }
for node in oslo-1 oslo-2 oslo-3; do
    diff <(tree_of bergen-1) <(tree_of $node) >"$T/diff" || shows "bergen-1 and $node differ in $(grep -c '^[<>]' "$T/diff") names"
done
[ -s "$T/stale" ] && shows "$(head -n 1 "$T/stale")"
holds
