#!/bin/bash
# Story: An editor at the office has loaded many drawings, or has not. The vessel then saves each, with a token in every block but the header. The editor opens, reads,
#   writes, truncates, flushes and replaces them at random, from SEED. Each token that it was never handed must be in the drawing, a copy or a lasting record.
#   Those that it only reloads whole and saves leave neither.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
cat >"$T/editors.py" <<'EOF2'
import os, random, re

BLOCK, BLOCKS, FILES = 64, 4, 160
HEADER = b"DWG1".ljust(BLOCK)
handed = set()

def drawing(who, name): return HEADER + b"".join(f"<{who} {name} {block}>".encode().ljust(BLOCK) for block in range(1, BLOCKS))
def tokens(data): return set(re.findall(rb"<vessel \d+ \d+>", data))
def load(path):
    with open(path, "rb") as file: return file.read()
def store(path, data, mode="wb"):
    with open(path, mode) as file: file.write(data)

def edit(top, name, rng):
    path, own, files = f"{top}/{name}", drawing("office", name), []
    if name % 8 == 0:
        handed.update(tokens(load(path)))
        return store(path, own)
    for _ in range(rng.randint(3, 9)):
        first = rng.choice([0, 0, rng.randrange(BLOCKS)])
        start, end = first * BLOCK, rng.choice([first + 1, first + 1, BLOCKS]) * BLOCK
        call = rng.choice(["open", "read", "read", "write", "write", "write", "sync", "sync", "cut", "close", "replace"]) if files else "open"
        if call == "open":
            flags = rng.choice([os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_RDONLY, os.O_WRONLY | os.O_TRUNC])
            files.append((os.open(path, flags), flags & os.O_ACCMODE))
            continue
        file, access = rng.choice(files)
        if call == "read" and access != os.O_WRONLY: handed.update(tokens(os.pread(file, end - start, start)))
        if call == "write" and access != os.O_RDONLY: os.pwrite(file, own[start:end], start)
        if call == "cut" and access != os.O_RDONLY: os.ftruncate(file, rng.choice([start, end]))
        if call == "sync": os.fsync(file)
        if call == "close": files.remove((file, access)); os.close(file)
        if call == "replace": store(f"{top}/new-{name}", own); os.rename(f"{top}/new-{name}", path)
    for file, _ in files: os.close(file)

def lost(top):
    there = [f"{folder}/{it}" for root in [top, f"{top}/.hawser/unread"] for folder, _, names in os.walk(root) for it in names]
    kept = handed.union(*(tokens(load(path)) for path in there))
    return [name for name in range(FILES) if tokens(drawing("vessel", name)) - kept]
EOF2
program editor
must does editor "exec(open('$T/editors.py').read()); rng = random.Random(${SEED:-1})"
apart() { must python3 -c "exec(open('$T/editors.py').read())
for name in range(FILES): $1"; settle; }
apart "store(f'$B/{name}', drawing('first', name))"
must does editor "for name in range(FILES): rng.random() < 0.7 and load(f'$B/{name}')"
apart "load(f'$S/{name}'); store(f'$S/{name}', drawing('vessel', name), 'r+b')"
for part in 0 1 2 3; do must does editor "for name in range($part, FILES, 4): edit('$B', name, random.Random(f'${SEED:-1} {name}'))"; done
settle

said=$(does editor "gone = lost('$B'); assert not gone, gone") || shows "unread blocks are gone from these drawings: $said"
needless=$({ find "$B" -name '*(from*' -printf '%f\n'; lasting_records bergen-1 | cut -d' ' -f2; } | awk '$1 % 8 == 0' | xargs)
[ -z "$needless" ] || shows "a whole reload has left a copy or a record: $needless"
holds
