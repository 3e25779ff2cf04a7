#!/bin/bash
# Harm: wrong answer. Every disk has been applied, the last run exits 0, and the file is not aboard.
# Promise: docs/operations.md: "A disk that came too early is used when its turn comes, if the node has had room to keep a copy. Otherwise it is asked for again, and the command exits with 1".
# Needs: disks out of order
# Story: What is left of last-disk-first-succeeds-without-the-file. A large file comes on four disks. The crew applies 1, 3 and 4, and then finds 2. In the control the order is 1, 2, 3, 4.
# Cause: a part with nothing but chunks of a known file is not early, so of these only the fourth is. `Early::due_after` looks at the very next number alone, and stops at the third.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
must python3 -c "import random; open('$T/survey', 'wb').write(random.Random(1).randbytes(26 << 20))"
must dd if="$T/survey" of="$B/survey" bs=1M conv=fsync
must on bergen-1 bundle export --limit 12 "$T"/disk{1,2,3,4}
[ -n "$(ls "$T/disk4")" ] || untried "three disks were enough"
order="1 3 4 2"; ! control || order="1 2 3 4"
for disk in $order; do on skarv-1 bundle apply "$T/disk$disk"; status=$?; done
[ "$status" = 0 ] || must on skarv-1 bundle apply "$T"/disk{1,2,3,4}
within 10 cmp -s "$T/survey" "$S/survey" || shows "after $order the last run exited 0, and the file is not aboard"
holds
