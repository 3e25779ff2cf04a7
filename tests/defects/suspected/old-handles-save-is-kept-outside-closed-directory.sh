#!/bin/bash
# Harm: security, or a lost save
# Promise: docs/semantics.md, Versions from other sites
# Needs: plain use
# Story: Bob keeps files open at a vessel. Ashore, root deletes each, and closes its directory in another way. Bob's saves must be kept, where he can read
#   them, and not there. Where he still gets in by a group, or never had more rights, the file comes back. In the control nothing is closed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
closed=(readonly outer/inner listed) open=(team roots)
for dir in "${closed[@]}" "${open[@]}"; do
    must install -d -m 777 "$S/$dir"
    must install -m 644 -o 7002 -g 7002 /etc/passwd "$S/$dir/job"
done
must chmod 755 "$S/roots"
settle
beside as 7002 timeout 200 /usr/bin/python3 -c "import os, sys, time
files = {name: os.open('$S/' + name + '/job', os.O_RDWR) for name in sys.argv[1:]}; print('open', flush=True)
while not os.path.exists('$T/go'): time.sleep(0.1)
for name, f in files.items():
    for turn in 'first', 'second': os.write(f, f'{turn} in {name}\n'.encode()); os.fsync(f)
    os.close(f)" "${closed[@]}" "${open[@]}" >"$T/bob.out" 2>&1
bob=$!
must within 60 grep -qx open "$T/bob.out"
for dir in "${closed[@]}" "${open[@]}"; do must rm "$B/$dir/job"; done
control || must sh -ec "cd '$B'; chmod 755 readonly; chmod 700 outer; setfacl -m u:7002:- listed; chgrp 7000 team; chmod 770 team"
settle
touch "$T/go"
wait $bob || shows "a save failed: $(cat "$T/bob.out")"
settle
control && open+=("${closed[@]}") && closed=()
for dir in "${closed[@]}"; do
    [ -z "$(ls "$B/$dir")" ] || shows "a file is back in $dir"
    [ "$(as 7002 grep -rlx "second in $dir" "$B/Recovered" | wc -l)" = 1 ] || shows "the save in $dir is not in Recovered/"
done
for dir in "${open[@]}"; do grep -qx "second in $dir" "$B/$dir/job" || shows "the file is not back in $dir"; done
holds
