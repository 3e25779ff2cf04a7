#!/bin/bash
# Harm: confirmed bytes are at another offset, or in no file
# Promise: P1, P39, P209
# Needs: plain use
# Story: Three workstations, whose handles only write, and a job on another node share each of many files, in a random order and with random flushes.
#   Where each has its own ranges, the file must equal a plain array of bytes, with no copy. Where each adds lines, every line must be in the log or a copy.
#   SEEDS="FIRST END" plays other histories.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-2)
must lab share skarv-1
windows_client skarv-2
must client_does "import glob, random
pcs = [Client('10.42.1.1') for _ in range(3)]
class Windows:
    def __init__(self, pc, name): self.pc, self.file = pc, pc.open(name, WRITE)
    def size(self): return int.from_bytes(self.pc.call(16, struct.pack('<HBBI16x16sx', 41, 1, 5, 24, self.file))[80:88], 'little')
    def write(self, at, data): write_at(self.pc, self.file, at, data)
    def flush(self): self.pc.call(7, struct.pack('<H6x16s', 24, self.file))
    def close(self): self.pc.close(self.file)
class Job:
    def __init__(self, name, flags): self.file = os.open('$M/' + name, os.O_WRONLY | flags)
    def size(self): return os.fstat(self.file).st_size
    def write(self, at, data): os.pwrite(self.file, data, at)
    def flush(self): os.fsync(self.file)
    def close(self): os.close(self.file)
def begin(name, first, flags):
    with open('$M/' + name, 'wb') as file: file.write(first); file.flush(); os.fsync(file.fileno())
    return [Windows(pc, name) for pc in pcs] + [Job(name, flags)]
def play(dice, writers, steps, step):
    for who in dice.sample(steps, len(steps)):
        step(who)
        if dice.random() < 0.3: writers[who].flush()
    for writer in dice.sample(writers, 4): writer.close()
def found(name): return [open(path, 'rb').read() for path in sorted(glob.glob('$M/' + name + '*'), key=len)]
def parts(dice, name):
    model = bytearray(b'head' * dice.randrange(2))
    writers, start = begin(name, model, 0), len(model)
    owners = sorted(list(range(4)) * 3, key=dice.sample(range(4), 4).index) if dice.random() < 0.7 else dice.sample(list(range(4)) * 3, 12)
    blocks = [[block for block, owner in enumerate(owners) if owner == who] for who in range(4)]
    model += b''.join(b'%d:%02d' % (owner, block) for block, owner in enumerate(owners))
    def step(who): at = start + 4 * blocks[who].pop(0); writers[who].write(at, model[at:at + 4])
    play(dice, writers, owners, step)
    assert found(name) == [model], (name, model, found(name))
def log(dice, name):
    writers, lines = begin(name, b'heading\n' * dice.randrange(2), os.O_APPEND), []
    ends, asks = [writer.size() for writer in writers], [dice.random() < 0.5 for _ in writers]
    def step(who):
        at, line = writers[who].size() if asks[who] else ends[who], b'<%d:%d%s>' % (who, len(lines), b'.' * dice.randrange(6))
        writers[who].write(at, line); ends[who] = at + len(line); lines.append(line)
    play(dice, writers, list(range(4)) * 3, step)
    assert all(any(line in it for it in found(name)) for line in lines), (name, lines, found(name))"
read -r first end <<<"${SEEDS:-0 25}"
for ((seed = first; seed < end; seed++)); do
    for kind in parts log; do
        said=$(client_does "$kind(random.Random($seed), '$kind-$seed-')" 2>&1) || shows "$kind, seed $seed: $said"
    done
done
holds
