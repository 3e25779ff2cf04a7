#!/bin/bash
# Harm: confirmed transactions are not in the database, though nothing has crashed
# Promise: P7
# Needs: one node paused for over 10 s
# Story: SQLite makes real logs on a local disk, with several sizes of page and of transaction, some over the frames of an earlier log. Each transaction's bytes are cut up
#   at random, shuffled, and written to the tree under SQLite's lock, up to a random write. The node is paused, and another must find every transaction that was all written.
#   SEEDS="FIRST END" plays other histories.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
read -r first end <<<"${SEEDS:-0 24}"
program logger
must does logger "import fcntl, random, shutil, sqlite3
def replay(seed):
    dice, made_at, path = random.Random(seed), f'$T/{seed}.db', f'$(mnt bergen-1)/{seed}.db'
    made = sqlite3.connect(made_at, isolation_level=None)
    made.executescript(f'pragma page_size={dice.choice([512, 4096, 65536])}; pragma journal_mode=wal; pragma synchronous=normal; create table soundings(depth)')
    if dice.random() < 0.5: made.executescript('create table old(depth); insert into old values(zeroblob(200000)); pragma wal_checkpoint(restart)')
    else: made.execute('pragma wal_checkpoint(truncate)')
    shutil.copy(made_at, path)
    database = os.open(path, os.O_RDWR)
    for kind, length, at in (fcntl.LOCK_SH, 510, 0x40000002), (fcntl.LOCK_EX, 1, 0x40000000), (fcntl.LOCK_EX, 510, 0x40000002):
        fcntl.lockf(database, kind | fcntl.LOCK_NB, length, at)
    log, before, count = os.open(path + '-wal', os.O_RDWR | os.O_CREAT, 0o644), open(made_at + '-wal', 'rb').read(), dice.randrange(1, 6)
    os.write(log, before); os.fsync(log)
    for done in range(count + 1):
        made.execute('insert into soundings values(?)', [dice.randbytes(dice.choice([8, 3000, 70000]))])
        after = open(made_at + '-wal', 'rb').read()
        changed = [at for at in range(0, len(after), 8) if after[at:at + 8] != before[at:at + 8]]
        start, stop, before = changed[0], changed[-1] + 8, after
        cuts = sorted({start, stop, *(dice.randrange(start, stop) for _ in range(dice.randrange(12)))})
        writes = dice.sample(list(zip(cuts, cuts[1:])), len(cuts) - 1)
        for start, stop in writes[:dice.randrange(len(writes))] if done == count else writes: os.pwrite(log, after[start:stop], start)
    open(f'$T/{seed}.count', 'w').write(str(count))"
for ((seed = first; seed < end; seed++)); do must does logger "replay($seed)"; done
must lab pause bergen-1
count() { sqlite3 -cmd ".timeout 30000" "$(mnt bergen-2)/$1.db" "select count(*) from soundings"; }
lost=
for ((seed = first; seed < end; seed++)); do
    within 60 count $seed || untried "the other node could not read database $seed"
    [ "$(count $seed)" -ge "$(cat "$T/$seed.count")" ] || lost+=" seed $seed has $(count $seed) of $(cat "$T/$seed.count")."
done
must lab resume bergen-1
[ -z "$lost" ] || shows "confirmed rows have gone:$lost"
holds
