#!/bin/bash
# Harm: hang
# Needs: a hostile user
# Story: Bob gives a file with 120 KB of extended attributes 40 conflict copies, and then saves it again and again. Everybody else's calls wait while
#   the node works on that, for many times as long as if the file had no copies. Each copy adds to that, so hundreds hold the site up for seconds.
# Cause: each call reads and writes the record with all its forks and their attributes, and the site carries out one call at a time.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
cat >"$T/story.py" <<'P'
import glob, os, sys, time
ashore, here, node = sys.argv[1:]
def arrive(text):
    with open(f'{ashore}/notes', 'w') as f: f.write(text); f.flush(); os.fsync(f.fileno())
    while not os.path.exists(f'{here}/notes') or open(f'{here}/notes').read() != text: time.sleep(0.005)
arrive('first')
for name in 'ab': os.setxattr(f'{ashore}/notes', 'user.' + name, os.urandom(60000))
arrive('second')
handles = []
for n in range(40):
    handles.append(os.open(f'{here}/notes', os.O_RDWR))
    arrive(f'version {n}')
for fd in handles: os.write(fd, b'old handle %d' % fd); os.fsync(fd); os.close(fd)
with open(f'{here}/single', 'w') as f:
    for name in 'ab': os.setxattr(f.fileno(), 'user.' + name, os.urandom(60000))

def cost_of_saving(bobs_file):
    """The node's processor time in ms, and the KB that it writes, for each save. They depend little on what else the machine does."""
    def used():
        ticks = open(f'/proc/{node}/stat').read().rsplit(')')[-1].split()[11:13]
        written = next(line for line in open(f'/proc/{node}/io') if line.startswith('wchar')).split()[1]
        return sum(map(int, ticks)) * 1000 / os.sysconf('SC_CLK_TCK'), int(written) / 1000
    def twenty_saves():
        before = used()
        for n in range(20):
            with open(f'{here}/{bobs_file}', 'wb') as f: f.write(os.urandom(8)); f.flush(); os.fsync(f.fileno())
        return [round((now - then) / 20) for now, then in zip(used(), before)]
    # A flush or a compaction may fall in one of them.
    return list(map(min, twenty_saves(), twenty_saves(), twenty_saves()))
single, alike = cost_of_saving('single'), cost_of_saving('notes')
given = {path: os.urandom(60000) for path in glob.glob(f'{here}/notes*')}
for path, value in given.items(): os.setxattr(path, 'user.a', value)
def values_at(site):
    try: return {os.getxattr(path, 'user.a') for path in glob.glob(f'{site}/notes*')}
    except FileNotFoundError: pass
while values_at(ashore) != set(given.values()): time.sleep(0.2)
distinct = cost_of_saving('notes')
assert values_at(here) == set(given.values())
print(*single, *alike, *distinct)
P
node=$(pgrep -of "serve --data $(data skarv-1) ") || untried "the node's process was not found"
must timeout 300 python3 "$T/story.py" "$(mnt bergen-1)" "$(mnt skarv-1)" "$node"
read -r ms kb alike_ms alike_kb distinct_ms distinct_kb <"$T/must.out"
said="a save takes $ms ms and $kb KB with no copies, $alike_ms ms and $alike_kb KB with 40, and $distinct_ms ms and $distinct_kb KB if their attributes differ"
((alike_ms <= 2 * ms + 10 && distinct_ms <= 10 * ms + 10 && alike_kb <= 3 * kb && distinct_kb <= 3 * kb)) || shows "$said"
holds "$said"
