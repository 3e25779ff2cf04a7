#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A shell stands in h-204/run. Three programs on its node are busy for twelve seconds, making files in h-204. Another node meanwhile moves
#   run into h-310. From then on, also when all is quiet again, the shell gets ESTALE for everything.
# Cause: crates/fs/src/fuse/moves.rs: the kernel moves a directory only if its old parent and the mount's rename lock are free just then.
#   After 200 tries, in five seconds, the node gives the id up for good.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
HERE=$(mnt bergen-1) THERE=$(mnt bergen-2)
must mkdir -p "$HERE/h-204/run" "$HERE/h-310"
must save "$HERE/h-204/run/deck.dwg" "the deck"
cd "$HERE/h-204/run" || untried "no directory"
control || for n in 1 2 3; do
    beside python3 -c 'import os, sys, time
os.chdir(sys.argv[1]); n = sys.argv[2]
end, count = time.time() + 12, 0
while time.time() < end:
    count += 1
    open(f"h-204/part-{n}-{count}", "w").close()' "$HERE" $n
done
sleep 1
must mv "$THERE/h-204/run" "$THERE/h-310/run"
control || wait "${STARTED[@]}"
within 5 test .. -ef "$HERE/h-310"
read=$(timeout 20 cat deck.dwg 2>&1)
[ "$read" = "the deck" ] && [ .. -ef "$HERE/h-310" ] || shows "in h-310/run: $read"
holds
