#!/bin/bash
# Harm: lost data
# Promise: P38 (removing a node loses nothing), P7, and docs/site.md: a running node that is removed "saves its open files last, and takes no more writes".
# Needs: an administrator's command
# Story: A healthy server is taken out with `hawser node remove`. A logger writes on it, and so does a program with an SQLite database in WAL mode.
#   A script there keeps its progress with `echo ... >progress`. The node saves, and holds the writers up. Once it has been removed it lets them
#   go on for three seconds, and all that they write is lost, confirmed transactions too. Without that script (the control), nothing is.
# Cause: crates/node/src/serve.rs, `close`, still drops the pause of a removed node if `unsaved()` lists any file that has a name. The pause does not stop
#   `O_TRUNC` from being staged (crates/fs/src/open/opening.rs), and `unsaved()` also lists any file whose state is locked by a call that waits for the site.
#   `save_last_writes` then waits in `confirmed()`, for a site log that has stopped, before it pauses again.
# Remedy: never drop the pause once the node has been removed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) C=$(mnt bergen-3)
reports() { while echo working >"$C/job/progress"; do sleep 0.02; done; }
must mkdir "$C/job"
# writes NAME SETUP STEP: counts in $T/NAME the steps that have succeeded.
writes() {
    beside python3 -c 'import itertools, os, sqlite3, sys, time
count = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
exec(sys.argv[2])
for number in itertools.count(1): exec(sys.argv[3]); os.pwrite(count, b"%d\n" % number, 0); time.sleep(0.02)' "$T/$1" "$2" "$3" 2>/dev/null
    must within 30 test -s "$T/$1"
}
writes lines "log = os.open('$C/survey.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT)" "os.write(log, b'sounding\n')"
writes rows "db = sqlite3.connect('$C/parts.db', isolation_level=None)
db.executescript('pragma journal_mode = wal; create table parts (number); pragma synchronous = normal')" "db.execute('insert into parts values (1)')"

control || beside reports 2>/dev/null
must on bergen-1 node remove 10.42.1.3:7400
must within 60 sh -c "! grep -qF ' $C ' /proc/mounts"

count() { lines=$(wc -l <"$A/survey.log") rows=$(timeout 60 sqlite3 -cmd '.timeout 30000' "$A/parts.db" 'select count(*) from parts'); }
has_all() { count; [ "$lines" -ge "$(cat "$T/lines")" ] && [ "$rows" -ge "$(cat "$T/rows")" ]; }
within 10 has_all && holds "all lines and transactions were kept"
grep -h 'are lost' "$(log bergen-3)"
shows "of $(cat "$T/lines") lines $lines are left, and of $(cat "$T/rows") confirmed transactions $rows"
