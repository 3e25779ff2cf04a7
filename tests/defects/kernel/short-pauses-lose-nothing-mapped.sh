#!/bin/bash
# Harm: lost data
# Needs: a busy machine
# Story: A node stands still again and again, just long enough for its gate to drop the pages of mappings. Meanwhile its programs store through a mapping,
#   append to a log that they have mapped and another node appends to, commit to a database in WAL mode, and run from the mount. None may fail or lose anything.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
as_service bergen-1
node=$!
cat >"$T/story.py" <<'P'
import mmap, multiprocessing, os, shutil, signal, sqlite3, subprocess, sys, time
here, there, node, pauses = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
over = multiprocessing.Event()
def rounds():
    n = 0
    while n < 3 or not over.is_set(): n += 1; yield n; time.sleep(.02)
def read(path):
    with open(path, 'rb') as file: return file.read()
def store():
    pages, model = mmap.mmap(os.open(here + '/table', os.O_RDWR), 0), bytearray(1 << 16)
    for n in rounds():
        at = n * 4099 % len(model)
        pages[at] = model[at] = n % 255 + 1
        assert pages[:] == model, 'the mapping has lost a store'
    pages.flush()
    assert read(there + '/table') == model, 'the other node lacks a store'
def append(top, who):
    file = os.open(top + '/log', os.O_RDWR | os.O_APPEND)
    page, lines = mmap.mmap(file, 6, prot=mmap.PROT_READ), []
    for n in rounds():
        lines.append(f'{who} {n}'); os.write(file, f'{who} {n}\n'.encode()); os.fsync(file)
        assert page[:] == b'start\n'
    assert [it for it in read(there + '/log').decode().splitlines() if it.startswith(who)] == lines, 'the log lacks a line'
def commit(who):
    db = sqlite3.connect(here + '/parts.db', timeout=300, isolation_level=None)
    db.execute('pragma mmap_size=1000000')
    for n in rounds():
        db.execute('insert into parts values (?, randomblob(900))', [who])
        assert db.execute('select count(*) from parts where who = ?', [who]).fetchone() == (n,), 'the database lacks a commit'
    assert db.execute('pragma integrity_check').fetchone() == ('ok',)
def run():
    for n in rounds(): assert subprocess.check_output([here + '/echo', str(n)]) == b'%d\n' % n
for name, data in ('table', bytes(1 << 16)), ('log', b'start\n'):
    with open(f'{here}/{name}', 'wb') as file: file.write(data)
shutil.copy('/bin/echo', here)
db = sqlite3.connect(here + '/parts.db'); db.executescript('pragma journal_mode=wal; create table parts(who, drawing)'); db.close()
jobs = [(store,), (append, here, 'near'), (append, there, 'far'), (commit, 1), (commit, 2), (run,)]
jobs = [multiprocessing.get_context('fork').Process(target=job, args=args, name=job.__name__) for job, *args in jobs]
for job in jobs: job.start()
for n in range(pauses):
    time.sleep(.4); os.kill(node, signal.SIGSTOP); time.sleep(.16 + n % 4 * .1); os.kill(node, signal.SIGCONT)
over.set()
for job in jobs: job.join()
sys.exit(', '.join(f'{job.name} ended with {job.exitcode}' for job in jobs if job.exitcode) or None)
P
timeout 240 python3 "$T/story.py" "$(mnt bergen-1)" "$(mnt bergen-2)" "$node" "${PAUSES:-12}" 2>"$T/said" || shows "$(tail -n 12 "$T/said")"
holds
