#!/bin/bash
# Harm: a transaction of a few megabytes takes minutes, and a larger one hours
# Promise: P7 (it is kept, but so late that it looks like a hang)
# Needs: plain use
# Story: An import into a database with a write-ahead log is tried, rolled back, and then done with the same rows. The node's processor time for that
#   is compared with that of a like import whose rows differ from the trial's. In the control they differ both times.
# Cause: the import repeats the rolled-back frames byte for byte, so their checksums still hold. At each write `reaches_commit`
#   (crates/fs/src/sqlite/wal.rs) reads and sums all the frames that follow, in search of a commit.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
ticks_of_import() {
    python3 -c "import sqlite3
def ticks(): return sum(map(int, open('/proc/$NODE_PID/stat').read().rpartition(')')[2].split()[11:13]))
db = sqlite3.connect('$M/$1', isolation_level=None)
db.executescript('pragma journal_mode=wal; pragma cache_size=10; create table t(a)')
for first, end in ($2, 'rollback'), (0, 'commit'):
    before = ticks(); db.execute('begin')
    db.executemany('insert into t values(?)', ((f'{first + row:04}' * 900,) for row in range(400))); db.execute(end)
print(ticks() - before)"
}
control && first=1 || first=0
usual=$(ticks_of_import usual.db 1) || untried "an import has failed"
repeated=$(ticks_of_import repeated.db "$first") || untried "an import has failed"
[ "$repeated" -le $((5 * usual + 50)) ] || shows "the node has spent $repeated ticks on the repeated import, and $usual on the other"
holds "$repeated and $usual ticks"
