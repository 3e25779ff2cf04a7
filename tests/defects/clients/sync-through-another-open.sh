#!/bin/bash
# Harm: wrong answer
# Promise: P52, P53
# Needs: one crash
# Story: Relatives of readers-fsync-publishes-half-a-rewrite. A program writes through one open and syncs through another, in the same process or in a fork,
#   as database servers do. Those are saves, and keep their names. The fsync of another program is not, though that is the same user's and may write.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
program writer; program stranger
for name in own forked strangers; do
    must save "$M/$name" old
    must does writer "os.write(os.open('$M/$name', os.O_RDWR), b'new')"
done
must does writer "os.fsync(os.open('$M/own', os.O_RDONLY))"
control || must does stranger "os.fsync(os.open('$M/strangers', os.O_RDWR))"
must does writer "import time
read, told = os.pipe()
if not (child := os.fork()): os.fsync(os.open('$M/forked', os.O_RDWR)); os.write(told, b'.'); time.sleep(600); os._exit(0)
os.read(read, 1)"
kill_lone_node
must does writer "os.kill(child, 9)"
must start_lone_node

is_settled() { [ "$(cat "$M/own" "$M/forked" "$M/strangers" | xargs)" = "new new old" ]; }
within 60 is_settled || shows "$(cd "$M" && grep . -- * | xargs -d '\n')"
holds
