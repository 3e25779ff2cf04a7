#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program runs from the mount, and another on that node copies a new build over it. Linux refuses that with ETXTBSY, and also refuses
#   to run a file that is open for writing. Here both succeed, and the running program's code changes under it.
# Cause: the kernel leaves that rule out for files whose reads the gate can stop.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cd "$(mnt bergen-1)" || untried "no mount"
must cp "$(command -v sleep)" sleep
must timeout 100 python3 -c "import errno, os, subprocess
def is_busy(call):
    try: call()
    except OSError as error: return error.errno == errno.ETXTBSY
run, write = lambda: subprocess.run(['./sleep', '0']), lambda: open('sleep', 'r+b').close()
with open('sleep', 'r+b'): answers = [is_busy(run)]
running = subprocess.Popen(['./sleep', '90'])
answers += [is_busy(write), is_busy(lambda: os.truncate('sleep', os.stat('sleep').st_size + 1))]
running.kill(); running.wait()
print('refused' if all(answers) else 'allowed', 'for good' if is_busy(write) or is_busy(run) else 'meanwhile')"
[ "$(cat "$T/must.out")" = "refused meanwhile" ] || shows "running and writing at once were $(cat "$T/must.out")"
holds
