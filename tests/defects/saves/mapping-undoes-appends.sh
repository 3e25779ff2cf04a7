#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program keeps a counter at the start of a short log through a shared mapping, while programs on its own node and on another append to the
#   same page. It was suspected that the page is written back over their records, as in mapping-undoes-synced-writes.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import mmap, os, sys
paths = sys.argv[1:]
def record(writer, i): return b'%d record %6d\n' % (writer, i)
with open(paths[0], 'wb') as file: file.write(bytes(15) + b'\n')
page, writers = mmap.mmap(os.open(paths[0], os.O_RDWR), 16), 0
for writer, path in enumerate(paths):
    writers += 1
    if os.fork(): continue
    file = os.open(path, os.O_WRONLY | os.O_APPEND)
    for i in range(60): os.write(file, record(writer, i)); os.fsync(file)
    os._exit(0)
while writers:
    page[0] = 65 + (page[0] + 1) % 26
    ended, status = os.waitpid(-1, os.WNOHANG)
    assert not status
    writers -= bool(ended)
page.flush()
print(len({record(writer, i) for writer in range(len(paths)) for i in range(60)} - set(open(paths[0], 'rb'))))
P
must timeout 300 python3 "$T/story.py" "$(mnt bergen-1)/log" "$(mnt bergen-2)/log"
[ "$(cat "$T/must.out")" = 0 ] || shows "$(cat "$T/must.out") of 120 records that fsync confirmed are not in the log"
holds
