#!/bin/bash
# Harm: a version has another's streams, date or attributes, or a file stays that was to go
# Promise: P10, P20, P39, P171
# Needs: clients that leave without closing
# Story: Clients overwrite drawings, with new dates and attributes, rewrite and delete their streams, delete and restore them, and keep scratch files, all at random.
#   Each closes its handle, leaves without that, or flushes first. After each step another node must show what a plain model has: the state at the last flush or close.
#   SEEDS="FIRST END" plays other histories.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-2)
must lab share skarv-1
must lab share skarv-2
windows_client skarv-2
must client_does "import random, subprocess, time
ARCHIVE, NORMAL = 0x20, 0x80
reader = Client('10.42.1.2')
def shown(name):
    file = reader.open(name, 0x80)
    created, _, written, _, flags = struct.unpack('<4QI', reader.call(16, struct.pack('<HBBI16x16sx', 41, 1, 4, 40, file))[72:108])
    reader.close(file)
    path = '$M/' + name
    streams = {it.split('.')[2].split(':')[0]: os.getxattr(path, it)[:-1] for it in os.listxattr(path) if 'DosStream' in it and 'unfinished' not in it}
    return dict(data=open(path, 'rb').read(), streams=streams, created=created, written=written, flags=flags)
def end(pc, file, how):
    if how == 'flush': pc.call(7, struct.pack('<H6x16s', 24, file))
    if how == 'close': pc.close(file)
    # Unlike a lost connection, this is answered once Samba has closed all that was open.
    pc.call(4, struct.pack('<HH', 4, 0)); pc.link.close()
def play(seed):
    dice, name, model, steps = random.Random(seed), f'{seed}/hull', None, []
    os.mkdir(f'$M/{seed}')
    for turn in range(8):
        pc, data, stream = Client('10.42.1.1'), b'%d-' % turn * dice.randrange(1, 9), dice.choice('ab')
        step, how = dice.choice(['overwrite', 'overwrite', 'stream', 'stream', 'unstream', 'restore', 'scratch']), dice.choice(['close', 'flush', 'leave'])
        if not model: step, how = 'overwrite', 'close'
        steps.append((step, how))
        if step == 'overwrite':
            created, written = (dice.randrange(12_700_000_000, 13_200_000_000) * 10**7 for _ in range(2))
            new = dict(data=data, streams={}, created=created, written=written, flags=dice.choice([ARCHIVE, NORMAL]))
            file = pc.open(name, dice.choice([WRITE, READ | WRITE]), disposition=5)
            pc.write(file, data); pc.set(file, 4, struct.pack('<Q8xQ8xI4x', created, written, new['flags'])); end(pc, file, how)
            if how != 'leave': model = new
        elif step == 'stream':
            file = pc.open(f'{name}:{stream}', WRITE, disposition=5); pc.write(file, data); end(pc, file, how)
            if how != 'leave' or stream not in model['streams']: model['streams'][stream] = data
        elif step == 'unstream':
            # Samba deletes no stream for a client that leaves, on any disk.
            end(pc, pc.open(f'{name}:{stream}', DELETE, DELETE_ON_CLOSE, disposition=3), 'close'); model['streams'].pop(stream, None)
        elif step == 'restore':
            subprocess.run(['$HAWSER', 'lab', 'settle'], check=True, capture_output=True)
            end(pc, pc.open(name, DELETE, DELETE_ON_CLOSE), dice.choice(['close', 'leave']))
            subprocess.run(['$HAWSER', 'lab', 'settle'], check=True, capture_output=True)
            subprocess.run(['$HAWSER', 'restore', '--data', '$(data skarv-2)', '$M/' + name], check=True, capture_output=True)
        else:
            file = pc.open(f'{seed}/scratch', WRITE | DELETE, DELETE_ON_CLOSE, disposition=2); pc.write(file, data); end(pc, file, how)
        found = shown(name)
        # Samba counts a write to a stream as one to its file.
        if 'stream' in step: model.update(written=found['written'], flags=found['flags'])
        assert found == model and not any('scratch' in it for it in os.listdir(f'$M/{seed}')), (steps, model, found, os.listdir(f'$M/{seed}'))"
read -r first end <<<"${SEEDS:-0 8}"
for ((seed = first; seed < end; seed++)); do
    said=$(client_does "play($seed)") || shows "seed $seed: $said"
done
holds
