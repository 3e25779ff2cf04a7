#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program on one node appends lines to a log, while a server on another sends it with `sendfile`. That node is cut from its leader
#   now and then, and what it sends ends with zeros that nobody wrote. Breaks P10. It shows only now and then.
# Cause: probably the kernel has the new size, and a last page from before the append.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
leader=$(lab leader bergen) || untried "no leader"
if [ "$leader" = bergen-2 ]; then server=bergen-3; else server=bergen-2; fi
must save "$(mnt $leader)/log" first
flap() { for _ in $(seq 20); do lab cut $server "$leader"; sleep 0.5; lab heal; sleep 0.7; done; }
beside flap >/dev/null 2>&1
timeout -s KILL 120 python3 - "$(mnt $leader)/log" "$(mnt $server)/log" "${CONTROL:-}" >"$T/said" 2>&1 <<'P'
import os, sys, time
there, here, control = sys.argv[1:]
end = time.time() + 20
if (appender := os.fork()) == 0:
    while time.time() < end:
        with open(there, "a") as log: log.write("a line\n")
        time.sleep(0.02)
    os._exit(0)
if (onlooker := os.fork()) == 0:
    while time.time() < end: os.stat(here); time.sleep(0.005)
    os._exit(0)
log, reads, zeros = os.open(here, os.O_RDONLY), 0, 0
while time.time() < end and not zeros:
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
        copy.write(os.pread(log, 1 << 20, 0)) if control else os.sendfile(copy.fileno(), log, 0, 1 << 20)
        reads, zeros = reads + 1, os.pread(copy.fileno(), copy.tell(), 0).count(0)
for child in (appender, onlooker): os.kill(child, 9)
print(f"the last of {reads} copies had {zeros} zeros")
sys.exit(3 if zeros else 0)
P
case $? in 0) holds "$(cat "$T/said")" ;; 3) shows "$(cat "$T/said")" ;; *) untried "$(tail -n 1 "$T/said")" ;; esac
