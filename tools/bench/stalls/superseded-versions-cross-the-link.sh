#!/bin/bash
# Story: While a vessel is away, an office rewrites 50 files twenty times with unrelated bytes, between imports of empty files. The vessel
#   returns at 2 Mbit/s. It begins on the first versions that it hears of, finishes them, and then fetches the last ones too.
# Harm: the return takes over twice the time that the net change needs.
# Promise: only the net change crosses a link.
# Cause: a job that had begun was always finished (`review`, crates/wan/src/fetch/puller/admit.rs).
# shellcheck disable=SC2015 # the last part is for either failure
. "$(dirname "$0")/../../../tests/defects/lib.sh"
. "$(dirname "$0")/many.sh"

empty=${COUNT:-400000} rounds=20 files=50 size=${SIZE:-300000} mbit=${MBIT:-2}
up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\nlink = { rate_mbit = %s, round_trip_ms = 600 }\n' "$mbit")
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/drawings"
settle
must lab cut skarv
for round in $(seq $rounds); do
    if ! control || [ "$round" = $rounds ]; then
        for n in $(seq $files); do must dd if=/dev/urandom of="$B/drawings/$n" bs="$size" count=1 iflag=fullblock conv=fsync; done
    fi
    python3 -c 'import sys, tarfile
for n in range(int(sys.argv[1])): sys.stdout.buffer.write(tarfile.TarInfo(f"d{n // 500}/f{n}").tobuf())
sys.stdout.buffer.write(bytes(1024))' $((empty / rounds)) | ON_S=300 must on bergen-1 import - --to "empty-$round"
done
sleep 16
received() { lab status | sed -n 's/^skarv: .*received \([0-9]*\).*/\1/p'; }
before=$(received) began=$SECONDS
must lab heal
ON_S=600 must on skarv-1 wait --readable
took=$((SECONDS - began)) bytes=$(($(received) - before)) net=$((files * size))
must lab cut skarv
diff -r "$B/drawings" "$S/drawings" >/dev/null && [ "$(find "$S"/empty-* -type f | wc -l)" = "$empty" ] || untried "the vessel has another tree"
said="$bytes bytes crossed in $took s for a change of $net, whose floor is $((net * 8 / mbit / 1000000)) s"
[ $bytes -lt $((net * 17 / 10)) ] || shows "$said"
holds "$said"
