#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: An office's old server dies while its successors are still copying, and the office is recovered. Before it has found out which files went with
#   that server, it is named the primary. It accepted at once, and was then a primary that called a file `committed` whose bytes it had never fetched.
# Cause: crates/replica/src/office.rs, `Task::due`: an heir goes by its rows alone.
. "$(dirname "$0")/../lib.sh"

up <<EOT
[[site]]
name = "bergen"
link = { rate_mbit = 100, round_trip_ms = 50 }
[[site]]
name = "oslo"
spares = 2
link = { rate_mbit = 100, round_trip_ms = 50 }
EOT
head -c 20M /dev/urandom >"$T/chart.bin"
must dd if="$T/chart.bin" of="$(mnt bergen-1)/chart.bin" bs=1M conv=fsync
must lab settle
must lab reshape oslo --rate-mbit 8 --round-trip-ms 50 --loss-percent 0
# A slow network stands in for a large tree, so that the copy takes a while.
must lab exec oslo-1 tc qdisc add dev lan0 root tbf rate 2mbit burst 32k latency 20ms
for node in oslo-{2,3}; do
    beside lab start $node >/dev/null 2>&1
    must within 30 timeout 5 test -e "$(mnt $node)/chart.bin"
done
# So that oslo-2 has the longest log.
must lab cut oslo-1 oslo-3
must mkdir "$(mnt oslo-2)/later"
must lab wipe oslo-1
is_needed() { on oslo-2 recover 2>&1 | grep -q "would carry on"; }
must within 30 is_needed
# And a node that falls silent makes the search for what is missing take a while.
pause_soon() { sleep 1; lab pause oslo-3; }
# The command looks for 2 s, and so still counts it among the survivors.
beside pause_soon
must within 30 on oslo-2 recover --yes
wait $!
if ! on bergen-1 primary hand-over oslo --yes --timeout 10; then
    must lab resume oslo-3
    must on bergen-1 primary hand-over oslo --yes
fi
must lab cut oslo
must lab resume oslo-3
timeout -s KILL 20 cmp "$T/chart.bin" "$(mnt oslo-2)/chart.bin" && holds
shows "the new primary cannot read a committed file"
