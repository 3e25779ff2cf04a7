#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site that is older than the retention, and a lost disk
# Story: A vessel's disk is copied while a dozen programs are in the middle of their saves. All finish and save again, and the fleet forgets the old versions.
#   The disk is then lost with a scan of which only word has left, and is restored from the copy. Temporary files come back at every site,
#   with copies of a drawing, a log and a database. Breaks P20.
# Cause: see journal/bugs/unrelated-loss-repeats-caught-saves.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
names=(vim opened cad word excel git shell patch)
for name in "${names[@]}"; do must save "$S/$name.dwg" old; done
settle
node=$(pgrep -f "serve --data $(data skarv-1) ") || untried "the node's process was not found"
program programs
must does programs "import signal, sqlite3
os.chdir('$S')
def connect(name, mode):
    db = sqlite3.connect(name, isolation_level=None); db.execute('pragma journal_mode = ' + mode); db.execute('create table if not exists t (x)'); return db
def put(name, flags=0):
    file = os.open(name, os.O_WRONLY | os.O_CREAT | flags); os.write(file, b'caught'); os.fsync(file); return file
connect('books.db', 'delete').close(); connect('wal.db', 'wal').close()"
settle
must does programs "books, wal = connect('books.db', 'delete'), connect('wal.db', 'wal')
books.execute('insert into t values (1)'); wal.execute('insert into t values (1)')
books.execute('begin'); books.execute('insert into t values (2)')
files = [put('patch.dwg'), put('log', os.O_APPEND)]
for name in 'cad', 'word', 'excel', 'git': os.close(put(name + '.tmp'))
os.rename('vim.dwg', 'vim.dwg~'); files.append(put('vim.dwg'))
os.rename('opened.dwg', 'opened.dwg~'); files.append(os.open('opened.dwg', os.O_WRONLY | os.O_CREAT))
os.rename('cad.dwg', 'cad.bak'); os.rename('word.dwg', '~WRL1.tmp'); os.unlink('excel.dwg')
files.append(os.open('shell.dwg', os.O_WRONLY | os.O_TRUNC)); os.close(os.dup(files[-1]))
os.kill($node, signal.SIGSTOP)"
must lab snapshot skarv backup
must lab resume skarv
must does programs "for name in 'cad', 'word', 'excel', 'git': os.rename(name + '.tmp', name + '.dwg')
for file in files: os.write(file, b' more'); os.close(file)
for name in 'vim.dwg~', 'opened.dwg~', '~WRL1.tmp': os.unlink(name)
books.execute('commit'); wal.execute('insert into t values (2)'); books.close(); wal.close(); os.chdir('/')"
settle
for name in "${names[@]}"; do must save "$S/$name.dwg" new; done
settle
must on bergen-1 retention 0s --yes
forget bergen skarv
contents() { (cd "$1" && md5sum -- *); }
expected=$(contents "$B")
if ! control; then
    # This takes the link over four minutes.
    must dd if=/dev/urandom of="$S/scan" bs=1M count=32 conv=fsync status=none
    is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
    must within 60 is_incoming
fi
must lab roll-back skarv backup
must lab start skarv
is_given_up() { on skarv-1 conflicts | grep -q scan; }
control || must within 90 is_given_up
settle
settle
for top in "$B" "$S"; do
    [ "$(contents "$top" 2>&1)" = "$expected" ] || shows "the tree has changed: $(diff <(echo "$expected") <(contents "$top" 2>&1) | grep '^[<>]' | cut -c1,36- | xargs -d '\n')"
done
holds
