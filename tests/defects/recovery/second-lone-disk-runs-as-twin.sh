#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: An office with one server replaces it twice, as docs/site.md says. The second server, put back from a backup of the time when it was the
#   only one, is switched on. The fleet takes it for the site, it hears of a save whose bytes it lacks, and that save is deleted everywhere.
# Cause: crates/model/src/founding.rs, `grown`: one bit, so only the site's *first* time alone counts as an earlier life.
. "$(dirname "$0")/../lib.sh"

up <<EOT
[[site]]
name = "bergen"
[[site]]
name = "oslo"
spares = 2
link = { rate_mbit = 2, round_trip_ms = 150 }
EOT
must lab settle
must lab start oslo-2
must on oslo-2 node remove 10.42.2.1:7400; must lab wipe oslo-1
must on oslo-2 wait
must lab stop oslo-2; must lab snapshot oslo-2 alone; must lab start oslo-2
must lab start oslo-3
must on oslo-3 node remove 10.42.2.2:7400
must on oslo-3 wait
must lab roll-back oslo-2 alone
head -c 30M /dev/urandom >"$T/model.bin"            # two minutes on this link
must timeout 60 dd if="$T/model.bin" of="$(mnt oslo-3)/model.bin" bs=1M conv=fsync
sleep 4

control || launch oslo-2
for _ in $(seq 30); do
    timeout 10 cmp -s "$T/model.bin" "$(mnt oslo-3)/model.bin" || shows "a confirmed save is gone; oslo-3 has: '$(ls "$(mnt oslo-3)")'"
    sleep 1
done
control || on oslo-2 status | grep -q 'gone on with other nodes' || ! save "$(mnt oslo-2)/twin" x || shows "the old disk serves as the site, and is not told"
holds
