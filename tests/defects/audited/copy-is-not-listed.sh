#!/bin/bash
# Harm: broken promise
# Needs: ordinary use
# Story: At three sites one user keeps saving a file, while another renames files over it and deletes it. In the end two files want one conflict
#   name. The one that holds it is a conflict copy, but `hawser conflicts` does not list it as one. Breaks P21. It shows only now and then.
# Cause: not traced. The audit found it in seeds 209 and 215.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 20, round_trip_ms = 400 }\n' bergen oslo skarv)
B=$(mnt bergen-1)
must install -d -m 777 "$B"/{1..12}
settle
cat >"$T/user.py" <<'P'
import os, random, sys, threading, time
mount, end = sys.argv[1], time.time() + 30
def save(path):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file: file.write(os.urandom(16)); file.flush(); os.fsync(file.fileno())
def work(folder):
    while time.time() < end:
        time.sleep(random.uniform(0.3, 3))
        try:
            if os.getuid() == 7001: save(f"{folder}/diary")
            elif random.random() < 0.5: save(new := f"{folder}/{random.random()}"); os.rename(new, f"{folder}/diary")
            elif os.stat(f"{folder}/diary").st_uid == 7002: os.unlink(f"{folder}/diary")
        except OSError: pass
for n in range(1, 13): threading.Thread(target=work, args=(f"{mount}/{n}",)).start()
P
for site in bergen oslo skarv; do for user in 7001 7002; do beside as $user /usr/bin/python3 "$T/user.py" "$(mnt $site-1)"; done; done
for site in skarv oslo skarv; do sleep 3; must lab cut $site; sleep 6; must lab heal; done
wait "${STARTED[@]}"
settle
on bergen-1 conflicts --json >"$T/conflicts" || untried "no list of conflicts"
while read -r copy; do
    grep -qF "\"copy_path\": \"$copy\"" "$T/conflicts" || shows "no conflict names the copy $copy"
done < <(cd "$B" && printf '%s\n' */*'(conflict from'*)
holds
